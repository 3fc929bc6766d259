# H148: a stalled majority that returned after a retention period never joined a restart

**Found by** a model that tested the fix of [H140](h140-stalled-majority-ignores-restart.md) on processes, in 2 of 2 runs.

**Cause.** The majority only reacted to introductions, which the restarted servers send for one retention period.

**Fix.** After a retention period without a commit, a server asks one disconnected member per round for a later restart.

**Rejected.** Asking after 3 rounds without a commit made `mail_is_read_between_shuffles_that_take_over_four_rounds` fail. Nobody established why.

**Test.** `stalled_majority_that_returns_after_the_retention_period_joins_the_restarted_network` failed before.

**Cost.** One connection attempt per server and round in such a stall.
