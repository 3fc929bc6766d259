# Clocks that were all ahead expired all unread mail

**Found by.** A model that read the open part of [H2](bug-h2-corrected-clocks.md). It is reproduced in the simulation.

**How it showed.** With all clocks ahead by more than the retention period, the next commit expired every row. So did the first
commit after an outage of that length, although nobody could read during it.

**Cause.** The age of a row was the difference of two block rounds, which come from the servers' clocks.

**Fix.** At most 10 rounds count between two commits. Open epochs already closed by the number of commits.

**Tests.** `clocks_that_are_all_ahead_by_more_than_retention_expire_no_mail`, `outage_that_is_longer_than_retention_expires_no_mail`
and `jump_of_40_days_counts_as_10_rounds_of_retention` failed before.

**Cost.** Rows outlive retention by the length of each stall, which adds no rows. A server with a full disk still deletes rows by its
monotonic clock. If all disks are full, those rows are unreadable until the ledger expires them too.

**A regression.** A model that tested the fix found that an index search skipped rows older than two retention periods, without a
report. It now accepts a stamp of any age (`cell_from_before_a_long_outage_is_found`, which failed before).

**Still open.** After the correction, rounds wait for the recorded time. A restart order does not help, since it keeps the ledger's
round. Using a round twice is unsafe, because submissions, polls and clients' keys are identified by it. Moving the start of round 0
would work, but every server and client treats it as a constant, and that was not built.
