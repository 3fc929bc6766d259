# H140: a majority that could decide blocks, but no rounds, never joined a restart

**Found by** a model, on real processes, in 6 of 6 runs. Five of 16 servers at t = 4 were restarted, and the other 11 returned together. They stayed on the old
ledger, certified epochs, and saved mail that was never delivered, while the status said that the network was delivering.

**Cause.** A server asked for a later restart only those introducers that were no members. Only commits remove members, and the 11 could commit none. They
were too many to count as cut off.

**Fix.** After 3 rounds without a commit, it also asks the members that introduce themselves but are not connected. It still adopts only a certified restart.

**Test.** `majority_that_decides_blocks_but_commits_no_round_joins_the_restarted_network` failed before.

**Cost.** During a stall, up to one more request for the chain per server and round.
