# The pause of a virtual machine prolonged a timer, also once the client was online

**Found** by a model that reviewed the fix of [L1070](L1070-forward-step-erases-mail.md). No release has it.

**How it showed.** A message with a lifetime of an hour was shown after the client's latest round. The virtual machine then paused for 9 hours. Once online, the client
kept the message for almost another hour.

**Cause.** A synchronization shifts every timer that started since the previous one, because it may have started under a wrong time. That included the timers from before the pause.

**Fix.** After a synchronization in the same boot, only a pause makes the timers' clock lag. The first step forward of the device's clock then marks the end of that pause, and only later
timers are shifted.

**Remainder.** Before the first synchronization of a boot, a step forward can also correct a slow clock, so those timers are still shifted. A timer that starts after a pause, but before the
device's clock has stepped, loses the length of the pause, as in release 0.5.0.

**Test.** `pause_of_a_virtual_machine_counts_only_for_a_timer_that_started_before_it`.
