# H60: a round quorum could be too small to commit

**Found by.** A model that calculated the quorums. Another reproduced it on the ledger's rules.

**How it showed.** With 28 of 40 or 41 members and t = 9, or 31 of 45 or 46 and t = 10, a round started, but its commit needed one
more server. The status reported a quorum. An order that lowered t to that value removed no unresponsive member, so the stall remained.

**Cause.** The commit quorum reserves a twentieth of the members for departures, and the round quorum did not. Up to t = 200, another
term covers that in all other memberships.

**Fix.** The round quorum includes the commit quorum of one lane. Blocks of 0.1.0 replay with the earlier formula, and no rule of
0.2.0 gives another result with the new one.

**Tests.** `every_round_quorum_can_commit` covers 5 to 1,000 members with every threshold up to a third. It failed before, as did
`order_that_lowers_the_threshold_to_9_ends_the_stall_of_28_of_40_members`.

**Cost.** None: the rounds that now wait could not commit.
