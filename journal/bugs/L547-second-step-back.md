# A second step back of the clock ended a timer early

**Found.** A model that tested the fix of L451 started a device twice with an old date. The correction erased a message that was
first shown during the first start.

**Cause.** Each step back declared the timers before it verified, also those that had started under an earlier wrong date.

**Fix.** The first uncorrected step back counts.

**Test.** `second_step_back_shortens_no_timer_that_started_after_the_first`.

The same model found [S544](S544-slow-clock-keeps-message.md).
