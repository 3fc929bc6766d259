# H487: an unused invitation failed after a restart if the offline clock was ahead

**Found by** a model that tested restarts on processes.

**Cause.** An invitation accepted a lower threshold only from a lineage after its own time, by the offline clock. A lineage has the time of the survey, by the online one.

**Fix.** The registry records the latest time of its invitations, and a restart's serial exceeds it. A client compares its invitation with the serial too. A later invitation's
time is at least that serial, so it does not accept the restart.

**Not chosen.** Raising the lineage: a wrong offline clock would then order the lineages. Dropping the invitation's time: an old copy of the directory would then accept the
threshold of an earlier restart.

**Test.** `unused_invitation_outlasts_a_restart_although_the_offline_clock_is_ahead` failed before.

**Cost.** For as long as the clock's error, a second restart can get a lower serial, if an older copy of the directory signs it and its survey misses the first. Clients of the
first then refuse it if its threshold is lower, until a further restart. The registry lacks the times of invitations that 0.4.0 has signed, so those still need `reissue`.
