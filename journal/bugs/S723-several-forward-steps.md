# S723: two forward steps of a clock changed a timer that started between them

**Found** by a model that read the fix of [S627](S627-corrected-fast-clock.md).

**How it showed.** After the correction, such a timer was late by the first step. If its start was still in the future, it ended early by the second.

**Cause.** The clock knew only its latest step, and a correction moved a timer by all of the error or not at all.

**Fix.** It keeps the 8 latest steps of a boot, and a correction undoes them one by one, newest first. A timer from before those is never shortened.

**Test.** `correction_of_several_forward_steps_changes_no_timer_that_started_between_them`.

**Cost.** None.
