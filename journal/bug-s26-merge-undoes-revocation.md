# S26: the end of a split undid a server's revocation

**Found by** a model, on real processes. A majority kept running beside a restarted network, and confirmed the revocation of a server. After it had
joined the restarted network, that server was a member again.

**Cause.** The ledger kept only the signed revocations of admitted clients, so returning servers could repeat no others.

**Fix.** It also keeps the orders for servers, keys, invitations and clients that have not joined. A server whose blocks a restart has discarded
proposes the registrations of online keys, then the revocations of clients, and then the rest. A postponed removal stays pending.

**Test.** `majority_that_joins_a_restarted_network_repeats_its_revocation_of_a_server`.

**Cost.** One signed order in the ledger's state for each such revocation.

**Limits.** The revoked server can be a member until the order is applied again. A server that stops before then forgets its pending orders. The
organizer's next revocation order repeats those that no import has confirmed.
