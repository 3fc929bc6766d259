# W681: an order for the threshold did nothing within five commits of a loss

**Found by** a model that followed the status on processes. Release 0.4.0 has it too.

**How it showed.** After 4 of 16 servers had crashed, the status named the order, and `submit` reported it as in effect. The threshold stayed 3.

**Cause.** The order removed only members that had missed 5 commits, whereas the monitor counted all that had missed one.

**Fix.** While rounds run, it removes those that have missed the latest commit, and have signed nothing since. During a stall it still removes only the silent ones, and those that
keep the stall from ending, since the others may hold the mailboxes. A further order then removes the rest.

**Test.** `order_for_the_threshold_removes_the_members_that_have_missed_one_commit` shows both rules.

**Cost.** A server that was only late for that commit must join again, which it does by itself.

**What remains.** A model showed on processes that an order which ends a stall keeps the members that have missed fewer than 5 commits, so two further losses needed a restart.
`order_that_ends_a_stall_removes_all_absent_members` is expected to fail. Removing them during a stall too passed that script, but failed an existing test that expects them to stay.
