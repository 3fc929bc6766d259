# L680: a row that no server has keeps all earlier mail from being read

**Found by** a model that read the fix of [H430](h430-reading-waits-for-repair.md). Another reproduced it in the simulation. It is not fixed, but a restart ends it without further loss.

**Cause.** A server answers a window only if it holds every row that the window spans. Windows therefore start after the lost row until it expires, and the earlier rows expire
first. Release 0.4.0 failed every window that spanned the row. A row is lost once fewer than k + t servers hold it, which is beyond the tolerated faults.

**What changed.** The monitor advised only to wait, and the guide not to restart a network that delivers mail. Both now name the restart, which voids the lost row alone
(`restart_that_the_monitor_advises_makes_the_mail_before_a_destroyed_row_readable`).

**Tried, not kept.** Windows that omit one range in their middle passed the test below, but their headers exceeded the padding. They also left out the rows between two gaps, and
the earlier pages of the sender table.

**Test.** `mail_before_a_row_that_no_server_has_is_read` is expected to fail.
