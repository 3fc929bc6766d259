# S26: the end of a split undid a server's revocation

**Found by** a model, on real processes. A majority kept running beside a restarted network, and confirmed the revocation of a server. After it had
joined the restarted network, that server was a member again.

**Cause.** The ledger kept only the signed revocations of admitted clients, so returning servers could repeat no others.

**Fix.** It also keeps the orders for servers, keys, invitations and clients that have not joined. A server whose blocks a restart has discarded
proposes the registrations of online keys, then the revocations of clients, and then the rest. A postponed removal stays pending.

**Test.** `majority_that_joins_a_restarted_network_repeats_its_revocation_of_a_server`.

**Cost.** One signed order in the ledger's state for each such revocation.

**A crash lost the pending orders.** A model suspected this from the code, and another showed it on processes: 11 servers received the restarted ledger, and
crashed before it had decided a block. A client whose revocation they had confirmed then submitted again. The restart's snapshot replaces the stored blocks, so
the orders were only in memory. A server now copies its applied and pending orders to `revocation-orders.bin` whenever they change.
`majority_repeats_its_revocation_after_a_crash_before_it_has_joined_the_restarted_network` failed before. Each block with a revocation rewrites that file, which
has about 100 bytes per order. Servers that leave a [failed restart](h63-failed-restart.md) now repeat its revocations too.

**Limit.** The revoked server can be a member until the order is applied again.
