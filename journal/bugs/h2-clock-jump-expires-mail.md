# Clocks that were all ahead expired all unread mail

**Found by.** A model that read the open part of [H2](h2-corrected-clocks.md). It is reproduced in the simulation.

**How it showed.** With all clocks ahead by more than the retention period, the next commit expired every row. So did the first
commit after an outage of that length, although nobody could read during it.

**Cause.** The age of a row was the difference of two block rounds, which come from the servers' clocks.

**Fix.** At most 6 hours, or 10 rounds if those are longer, count between two commits. Open epochs already closed by the number of commits.

**Tests.** `jump_of_40_days_counts_as_10_rounds_of_retention`, which failed before, and those of `tests/network/expiry.rs`.

**Cost.** Rows outlive retention by the length of each stall, which adds no rows. A server with a full disk follows no ledger,
so it now deletes only the rows that expire within 6 hours, and otherwise waits for its operator. A jump of all clocks still takes
6 hours off the retention of each row.

**A regression.** A model that tested the fix found that an index search skipped rows older than two retention periods, without a
report. It now accepts a stamp of any age (`cell_from_before_a_long_outage_is_found`, which failed before).

It also found that servers with full disks deleted rows by their monotonic clocks while the stalled ledger retained them. Every poll
whose window had those rows then failed, also for new mail. They now use the ledger's rule
(`new_mail_is_read_after_all_disks_were_full_for_longer_than_retention`). Its first limit of 10 rounds would have left them nothing to
delete. An outage that ends with the upgrade still counted in full (`outage_that_ends_with_the_activation_expires_no_row`).

After the correction, [a restart](h2-ledger-ahead.md) ends the wait for the recorded time.
