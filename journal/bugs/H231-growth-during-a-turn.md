# H231: growth during a turn stopped the next one

**Found by** a model that tested the membership floor.

**Cause.** Every join beyond the peak replaced a silent member. After growth by a ninth, too few of a sleeping 30% were members to give the next turn a consensus quorum.

**Fix.** A join replaces no silent member while a change of turn needs them all, 70% of the peak remain a quorum, and the stored mail allows the resulting t. A commit removes
the members above the peak once they no longer help. That covers growth up to a sixth, from which [no membership](../membership-floor.md#growth-during-a-turn) suits both a
sleeping and a lost group.

**Tests.** `any_70_percent_include_a_ledger_quorum_after_growth_by_a_seventh_during_a_turn` and `growth_by_up_to_15_percent_during_a_turn_…`, for 20 to 120, 250 and 500 servers,
fail under the rules of 0.4.0. Both test the ledger alone.

**Cost.** Replacing a lost 30% can raise t by up to 5% until an order lowers it. By calculation, a round of 500 servers then needs 347 instead of 334.

## Early joins, and a threshold that cannot rise

**How it showed.** A model stalled 16 servers on processes with one join, two rounds after 4 had stopped.

**Cause.** The result depended on the order of the join and the fifth commit. An early join replaced a member that was not silent yet, and the floor then removed as many as without it.
A later join also replaced a needed member if the stored mail allowed no higher t.

**Fix.**

- The floor counts the members that new servers have replaced within 5 commits. They do not raise the peak, which had failed an earlier attempt.
- Below the peak, a new server replaces a recent member only within that floor, unless a whole group is already silent.
- At the peak, once replacements have used up the floor, it waits until the inactive members are silent if it would then keep them. Below 10 members it keeps them at once.
- It also waits until t may rise. A former member still replaces one instead, because the repair may need it, and it adds no server.

A first version made every replacement beyond the floor wait, which failed the tests of steady churn. A reviewing model showed that members which miss commits in turn could stop all joins
under the second (`members_that_miss_commits_in_turn_…`).

**Tests.** `any_70_percent_include_a_ledger_quorum_after_a_join_in_the_first_rounds_of_a_turn` failed before. `growth_by_up_to_15_percent_leaves_a_ledger_quorum_for_the_next_turn_however_early_it_starts`
covers 7 to 500 servers, with and without notices, and `new_server_replaces_no_needed_sleeping_member_while_the_threshold_cannot_rise` the last rule.
`departed_key_holder_returns_although_its_open_epoch_limits_the_threshold` relied on the former replacement for its set-up, and now removes the two absent members directly.

**Cost.** After a loss of about 30%, the replacements beyond a tenth wait up to 4 commits. If they need a higher t that the stored mail does not allow, they wait for that, for the end
of the day's peak, or for an order with `--min-threshold`.
