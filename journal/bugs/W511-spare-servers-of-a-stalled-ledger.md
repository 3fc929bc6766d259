# W511: the monitor counted spare servers although only a restart helped

**Found by** a model that wiped 4 and 6 of 10 servers on processes.

**Cause.** The counts were of connected servers, whether or not they could vote or sign.

**Fix.** A report states whether its server's votes are provisional, and how many connected signers are spare. Both bound `spare_count` and `ledger_spare_count`, and an alert names the cause.

**Tests.** `monitor_counts_no_spare_server_of_a_ledger_that_needs_a_restart` failed before. `monitor_counts_no_spare_server_while_too_few_signers_or_voters_have_their_disks` adds the signers.

**Cost.** About 3 bytes per report.
