# W681: an order for the threshold did nothing within five commits of a loss

**Found by** a model that followed the status on processes. Release 0.4.0 has it too.

**How it showed.** After 4 of 16 servers had crashed, the status named the order, and `submit` reported it as in effect. The threshold stayed 3.

**Cause.** The order removed only members that had missed 5 commits, whereas the monitor counted all that had missed one.

**Fix.** While rounds run, it removes those that have missed the latest commit, and have signed nothing since. During a stall it removes the silent ones, and all that have not
answered the probe, if the others can run rounds and reshare the mailboxes.

The first fix removed the unresponsive members only if the stall did not end otherwise. A model showed on processes that two further losses then needed a restart.

**Tests.** `order_for_the_threshold_removes_the_members_that_have_missed_one_commit`, and `order_that_ends_a_stall_removes_all_absent_members`, which failed with the first fix.

**Cost.** A server that was only late for that commit or probe must join again, which it does by itself.
