# Setting the clock changed timers

**Found.** Models that tested 0.4.0 saw messages erased 45 minutes and 28 days early after a correction, a timer of 10 s run for a
day, and a contact unable to change a lifetime that was set under a wrong date.

**Cause.** A timer that looked delayed was restarted from a time that was itself wrong, and only the last timer was examined. Only a
setting's recipient clamped its version, by its own clock, so the two ends compared different versions.

**Fix.** Timers count a stored clock that advances with the device's and stands still at a step back. A jump forward by about its
lag counts as the correction. The servers' time sets it, and timers that started under a wrong time move with it. A version is
clamped to a constant.

**Tests.** The first five tests of `store::tests::timers`, and `model::timers`.

**Cost.** One write a minute while the client is online or a timer runs. While the clock is behind and no server confirms it, a
timer can be late by up to twice the lag, and a step back hides the time since the last write. A step forward that undoes no step
back still counts as elapsed time, because it equals a pause.
