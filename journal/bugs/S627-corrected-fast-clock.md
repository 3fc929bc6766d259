# The correction of a fast clock prolonged a timer

**Found.** A model that tested the fix of S544 started a timer of 40 s under a clock that had become 25 s fast, and corrected that 28 s later. The
message stayed for 65 s.

**Cause.** When the servers' time set the timers' clock back, only the timers whose start was still in the future moved with it.

**Fix.** So does each timer that has started since the clock's latest step forward or reboot, because it has the same error.

**Test.** `correction_of_a_fast_clock_within_one_boot_changes_no_timer`.

**Cost.** None. If a reboot lies between the start and the correction, the timer is still late by at most the error, as in [S544](S544-slow-clock-keeps-message.md).
