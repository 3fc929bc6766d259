# H777: a successor that joins during a turn can stop the next one

**Found by** a model that tested the membership floor on processes. It is fixed while under a tenth of the servers have a successor at a time, which needs 11 servers. No membership suits the rest.

**How it showed.** 3 of 10 servers were off. A new server joined, and its predecessor left 5 rounds later. When the 3 returned as 3 others stopped, only 6 of the 7 running servers were members.
It also showed with 20 servers, if the join came in the first 5 commits of the turn.

**Cause.** An early join replaced a sleeping member, and the floor then counted the successor in its place. It later had to keep the departed predecessor.

**Fix.** New servers do not count for the floor during their first 5 commits, so it keeps as many of a sleeping group whether they join before or after that is silent. That replaces the
correction of [H231](H231-growth-during-a-turn.md), which had raised the floor by only 90% of each.

**Test.** `successions_of_under_a_tenth_at_a_time_leave_a_ledger_quorum_for_the_next_turn_however_early_they_start` covers 11 to 50 and 100 servers. The tester's script passes with 20 servers, in one run.

**Cost.** A member that fails within 5 commits of a join, and is not replaced, can stay a member for a day, as it does if the join comes later.

## A tenth or more

Three of ten servers stop, one joins, and a fourth stops. The ledger is the same in these two cases, in each of which 7 servers run at all times:

| case | then | must be over two thirds of the members |
|---|---|---|
| The three sleep, and the fourth has left. | They return, and any 3 of the other 7 stop. | The three and 4 of the 7 |
| The three are lost, and the fourth sleeps. | It returns, and any 1 of the other 7 stops. | The fourth and 6 of the 7 |

Of the 2,048 possible memberships, none suits both and the 7 before the change (`no_membership_suits_both_a_succession_during_a_turn_of_ten_and_a_turn_after_losses`). No block can correct it afterwards, since
the change stops the ledger. 0.4.0 survives the second case, and [H774](H774-lost-member-displaces-a-sleeper.md)'s test requires that, so the rule keeps the fourth.

In general, let 0.3 of the peak stop, J join and J stop, and let the ledger keep a of the first and k of the last. The first case needs a > 0.2 + 2k, and the second J < 7/30 + k/3 - 2a/3. So J < 0.1 - k. Another model has checked both arguments.

A quorum of 7 among all 11 would serve both, but two such quorums share only t + 1 servers. A reviewing model rejected that for [H481](H481-upgrade-after-departures.md), since one lost disk could then fork the ledger.
A successor in its predecessor's [slot](../../docs/volunteer.md#replace-or-move-a-server) tells the ledger which server has left, and has no such limit.

`successor_that_starts_before_its_predecessor_stops_displaces_no_sleeping_member_of_ten` is expected to fail.
