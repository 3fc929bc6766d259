# H910: a split network could not be restarted while both parts committed

**Found by** a model that tested restarts on processes.

**How it showed.** 11 of 16 servers ran apart from a restart of the other 5, which one newcomer had joined. The organizer chose the part with more mail.
The first order stopped the 11, and every further one failed, because 11 of 17 founders are no quorum.

**Cause.** The survey named the 6 as founders, although each of their commits erased their founder keys. The remedy of [H685](H685-restart-of-a-running-split.md)
needs a higher fence, and they had the highest.

**Fix.** A state's summary has the round of its latest commit. The survey omits the servers of another committing lineage that no fence supersedes.
`submit` asks them for their fence, and sends them the start certificate, so they stop and later join.

A reviewing model found two faults in the first version, both corrected. It omitted them only if they prevented the quorum, so one Byzantine server could keep them in.
`submit` also succeeded although none of them had the certificate (`submission_fails_until_the_committing_part_has_the_restart`).

**Test.** `second_attempt_restarts_a_split_network_whose_parts_both_commit` failed before. The finder's script passes.

**Cost.** Such a restart has fewer founders, so it may need a lower t, and keeps only the rows that the selected part holds. `restart sign` says both.

A second review found that half of the surveyed servers of the other part can be a single Byzantine one, and that the default choice of a part still counts the
rows of the omitted servers. Neither was reproduced or changed.
