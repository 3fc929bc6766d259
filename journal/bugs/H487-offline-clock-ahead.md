# H487: an unused invitation fails after a restart if the offline clock is ahead

**Found by** a model that tested restarts on processes. It is not fixed.

**Cause.** An invitation accepts a lower threshold only from a lineage after its own time, by the offline clock. A lineage has the time of the survey, by the online one.

**Considered, not built.** The registry could record the highest such time, and the restart draw its lineage above it. A wrong offline clock would then order the lineages: a
later restart from an older copy of the directory, whose servers have not seen the first, could rank below it. The invitation's time cannot be dropped either, because an old
copy of the directory must not accept the threshold of an earlier restart.

**Test.** `unused_invitation_outlasts_a_restart_although_the_offline_clock_is_ahead` is expected to fail.
