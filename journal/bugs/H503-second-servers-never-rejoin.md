# H503: after a restart with one server per operator, the second ones never rejoined

**Found by** a model that tested restarts on processes.

**Cause.** Five operators have two servers each, and the restart keeps five with t = 1. The ledger admitted one server at a time, and the sixth would give its operator more
than t. Only all five together raise t to 2.

**Fix.** A member keeps the requests that it refuses for that limit, and proposes one of each operator in the transaction `JoinServers`. The limit is checked after the
last of them, so no state has an operator above t.

**Tests.** `second_servers_of_all_operators_rejoin_after_a_restart_with_a_lower_threshold` failed with single joins, and now proposes them as a member does.
`second_servers_of_five_operators_rejoin_together_after_a_restart` has running servers, and `joint_joins_obey_the_limits_of_single_ones` the refusals.

A model that tested this on processes found that the first version admitted servers that had stopped up to 3 rounds earlier, which stalled a healthy network. A member now discards
the requests once they suffice, and proposes only a second complete set (`servers_that_wait_for_a_joint_join_…_are_not_admitted_after_they_have_stopped`).

**Cost.** Until the next commit, only the earlier members hold the mailboxes, so the doubled network tolerates one failure of those five. That is [H688](H688-crash-after-a-joint-join.md).
