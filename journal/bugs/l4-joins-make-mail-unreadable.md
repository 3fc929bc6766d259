# Joins made all mail unreadable

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** After 40 servers joined 10, or 5 replaced lost ones after a restart, repair stopped for good and no client read
anything.

**Cause.** Repair needs k + t holders under the current t. Joins raised t at every commit, whoever held the rows. The input quorum
of an open epoch rose in the same way, and orders could raise t without any such check.

**Fix.** Members report to the ledger whether they hold all rows. A join or order that raises t waits until the holders of the
rows, the latest commit and each open epoch suffice under the new t. A disk loss or a restart voids reports. A returning holder
would itself wait for the repair that needs it, so it replaces a member that never had all rows.

**Rejected or failed.** A first version required at most all members, even if a fetch needed more. The test of every size showed
that it accepted a t under which 22 servers could not answer in their code.

**Tests.** `ledger/tests/holders.rs`, with every size from 5 to 1,000, and
`join_that_raises_the_threshold_waits_for_repair_and_says_so`.

**Cost.** Growth is as slow as repair. An epoch that stays open limits t for up to a retention period: to 4 if it has 10 key
holders. A network whose polls already need nearly all members cannot raise t until k falls. Each member sends a report of about
70 bytes when its state changes. A network that 0.2.0 has already left below k + t holders needs a restart.
