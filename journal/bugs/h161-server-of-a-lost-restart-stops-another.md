# H161: one server of a lost second restart stops the network of the first (open)

**Found by** a model that tested the fix of [L154](l154-revoked-majority-resumes-its-ledger.md) on processes, in 3 of 3 runs.

**How it shows.** Five of 16 servers are restarted. While they are down, the other 11 resume, are restarted with a vote, and are lost. The five return and deliver mail.
Once one of the 11 has run beside them, they refuse all clients, and say why. No mail was lost, and a third restart resumed delivery within 4 rounds.

**Cause.** The five store the root of the higher generation, but never install its ledger, whose height is lower. Since the fix of L154, such a server refuses clients.
Before it, they kept delivering at first, but stopped after their next start in one of two runs.

**No fix was built.** The fix of L154 stays, because that bug lost mail silently after one restart. Ignoring a root of a lower height would keep both parts serving
clients while both exist, which is L60's silent split.

**Test.** `restarted_network_serves_clients_after_it_has_met_a_server_of_a_lost_second_restart` is expected to fail.
