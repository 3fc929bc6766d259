# W683: the monitor reported that clients read nothing after a change of turn

**Found by** a model that tested turns on processes.

**Cause.** A report tested the newest 4,096 rows. Since the fix of [H430](h430-reading-waits-for-repair.md), a window needs only the newest 64 chunks.

**Fix.** The report uses the windows' constant, so the monitor now warns only of older mail.

**Test.** `monitor_reports_delivery_and_warns_of_older_mail_after_a_long_turn`.

**Cost.** None.
