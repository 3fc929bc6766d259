# W511: the monitor counts spare servers although only a restart helps

**Found by** a model that wiped 6 of 10 servers on processes. It is not fixed. The critical alert is correct.

**Cause.** The counts are of connected servers, whether or not they can vote or sign.

**Not tried.** A report could state whether its server's vote is provisional, and whether it has its key of the signer set.

**Test.** `monitor_counts_no_spare_server_of_a_ledger_that_needs_a_restart` is expected to fail.
