# A slow clock kept a due message

**Found.** A model that tested the fix of L451 saw a stopped client, whose clock was constantly 40 s slow, list a message 29 s after
its expiry.

**Cause.** A pause of about the clock's lag looked like a correction of that clock, which must shorten no timer.

**Fix.** Within one boot, timers count the uptime, which Linux continues during a suspension. A step back therefore no longer hides the time since the last write either.

A model that tested this fix erased messages with one command in a time namespace, whose uptime has an offset (L630). That offset is now subtracted.

**Tests.** `timer_counts_the_uptime_under_a_slow_clock_a_correction_and_a_step_back`, `offset_of_a_time_namespace_is_parsed`.

**A failed attempt.** The uptime of a later boot has certainly elapsed if the machine is the same. That was built with `/etc/machine-id`, and passed its test. A model
that reviewed it showed that a clone with the same identifier, and a correct clock, then erases a message early. It also put a device's identifier into the store and its
backups. It was undone.

**Open across a reboot, and on other systems than Linux.** Another model checked this argument. It proves nothing for other systems, whose uptime the client
does not read. Take a clock that is 58 minutes slow, and a timer of 60 minutes. The device
is off for 61 minutes, or for 3 minutes during which the clock is corrected. The store, the clock and the uptime are then equal in both
cases, so no offline client can erase the message in only the first. Keeping it is late by at most the lag, until the client is
online. `stopped_client_with_a_slow_clock_erases_a_due_message` is expected to fail.

**Rejected at first.** Ignoring a step forward within a boot, because a paused virtual machine has no other sign of the pause. [L1070](L1070-forward-step-erases-mail.md) reversed that.
