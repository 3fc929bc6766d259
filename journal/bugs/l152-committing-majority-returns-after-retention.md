# L152: a majority that returned after a retention period split the network for good

**Found by** a model that tested the fix of [H148](h148-majority-returns-after-retention.md) on processes, in 2 of 2 runs.

**How it showed.** Eleven of 16 servers returned long after a restart of the other five, and committed rounds. Every status was healthy, but mail between the
two parts was `delivered` and never read.

**Cause.** The five had stopped dialing the eleven. Those did introduce themselves to the five, who found no later restart and did nothing.

**Fix.** A server of a restarted, certified network answers an outsider's introduction with its own.

**Test.** `committing_majority_that_returns_after_the_retention_period_joins_the_restarted_network` failed before.

**Cost.** At most one more connection per server and round, while outsiders introduce themselves. Two parts that cannot merge (L60) keep answering each other.
