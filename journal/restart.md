# The organizer's restart

Consensus decides nothing once a third of the servers are gone, so it cannot remove them. A network also waits forever
if too few servers hold the mailboxes or the sealed round.

| option | assessment |
|---|---|
| A new genesis | Loses all mail in transit, and every client needs a new invitation. |
| An order that only replaces the validators of the next height | Survivors may be locked on a proposal of that height, and would vote twice at it. |
| An order without a base state, which each server applies to its own | Survivors at different heights would diverge. Agreeing on the base needs a second consensus protocol. |
| **An order that names the hash of a surveyed state** | Each survivor computes the same next state. It costs the organizer one more offline step. |

The restarted state continues at the next multiple of height 2^32. It supersedes any block that only the lost servers
saw, and spreads through the ordinary snapshot transfer, so the order needs to reach only one honest survivor.

That also makes an unused order dangerous: one server that has seen it could roll back a network that has resumed. A
server therefore refuses the snapshot once its own ledger has recorded a later seal or commit.

If more than two thirds answer the survey, the ledger may still move, and a hash would be stale at once. The order is
then an ordinary transaction, which is valid until the next seal or commit.

The survey's claims cannot be verified. Servers that deny their shares can cause a reset, which they could also force
by withholding them. Servers that claim shares falsely cost a second restart with `--discard-shares`.

The test with 6 of 10 disks wiped exposed a delay. A submission whose epoch had closed was reported as pending until the
following epoch closed as well, about 70 rounds later. Its sender now learns of the loss after 10 seals.
