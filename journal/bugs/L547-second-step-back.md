# A second step back of the clock ended a timer early

**Found.** A model that tested the fix of L451 started a device twice with an old date. The correction erased a message that was
first shown during the first start.

**Cause.** Each step back declared the timers before it verified, also those that had started under an earlier wrong date.

**Fix.** The first uncorrected step back counts.

**Test.** `second_step_back_shortens_no_timer_that_started_after_the_first`.

**Open (S544).** The same model saw a stopped client with a constantly slow clock keep a due message for the clock's error. The stored
readings equal those of a correction, which must shorten no timer. Telling them apart needs a clock that counts from the boot.
`stopped_client_with_a_slow_clock_erases_a_due_message` is expected to fail.
