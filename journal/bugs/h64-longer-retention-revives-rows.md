# H64: a longer retention revived rows that no server had

**Found by.** A model that tested the programs as separate processes.

**How it showed.** All disks were full for a retention period, and the organizer raised the retention meanwhile. Afterwards new mail was
delivered but never read, and every server kept repairing 256 rows.

**Cause.** Servers with full disks delete the rows that have left retention, without a commit. The order preceded the next commit, so the ledger
retained those rows again, and every poll that covered them failed.

**Fix.** An order or a restart that raises the retention first records the expiry under the earlier one.

**Test.** `longer_retention_revives_no_row_that_expired_during_a_stall` failed before.

**Cost.** Such an order no longer saves a row whose retention has ended since the latest commit. At most 6 hours of a stall count.
