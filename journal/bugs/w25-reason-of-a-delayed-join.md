# W25: a commit cleared the reason of a delayed join

**Found by** a model, when one more exchange in the shuffle moved a commit to just before a status.

**Cause.** Every commit cleared a server's `waiting_reason`, also while the ledger delayed its join. The status then named no reason
until the next request to join.

**Fix.** Only a member clears it. Any other server takes the reason from the committed state, because new blocks can interrupt its
requests for rounds.

**Test.** `join_that_raises_the_threshold_waits_for_repair_and_says_so` failed with that timing.
