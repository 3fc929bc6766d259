# H231: growth during a turn stopped the next one

**Found by** a model that tested the membership floor.

**Cause.** Every join beyond the peak replaced a silent member. After growth by a ninth, too few of a sleeping 30% were members to give the next turn a consensus quorum.

**Fix.** A join replaces no silent member while a change of turn needs them all, 70% of the peak remain a quorum, and the stored mail allows the resulting t. A commit removes
the members above the peak once they no longer help. That covers growth up to a sixth, from which [no membership](../membership-floor.md#growth-during-a-turn) suits both a
sleeping and a lost group.

**Tests.** `any_70_percent_include_a_ledger_quorum_after_growth_by_a_seventh_during_a_turn` and `growth_by_up_to_15_percent_during_a_turn_…`, for 20 to 120, 250 and 500 servers,
fail under the rules of 0.4.0. Both test the ledger alone.

**Cost.** Replacing a lost 30% can raise t by up to 5% until an order lowers it. By calculation, a round of 500 servers then needs 347 instead of 334.

**What remains.** A model then stalled 16 servers on processes with one join, two rounds after 4 had stopped. That join replaced a member that was not silent yet, and the floor then removed
another. `any_70_percent_include_a_ledger_quorum_after_a_join_in_the_first_rounds_of_a_turn` is expected to fail. A floor that counts recently removed servers passed it, but failed two other tests of the floor.

If the stored mail does not allow a higher t, the join replaces a sleeping member as before. Refusing it would keep a network from replacing lost servers.
A join could also state whether it is a replacement, which would cover any growth. That needs a new grant, and was not built.
