# H776: after a join during a turn, the second change of turn stopped the rounds

**Found by** a model that tested the membership floor on processes.

**How it showed.** 4 of 16 servers were off, and 1 joined. They returned as 5 others stopped, and those as 5 further ones did. Only 10 of the 15 members then ran.

**Cause.** The peak counted members. A returning former member replaces one of the group that has just stopped, so the members never exceeded the old peak while the turns continued,
and the floor stayed at 90% of the old size.

**Fix.** The peak counts servers: for each of the last 5 commits, those that had joined by then and have taken part in it or a later one, whether or not they are still members.
A former member thus adds to the servers that have just stopped, and a new one does not, since it may be their replacement. That also ends [H890](H890-early-replacement-raises-the-peak.md).

The peak can now exceed every earlier membership. A former member that would raise t therefore joins as it does at the peak, by replacing an inactive one, unless the floor needs it
(`servers_that_take_turns_raise_no_threshold`).

**Tests.** `any_70_percent_include_a_ledger_quorum_at_the_second_change_of_turn_after_a_join` was expected to fail. `growth_by_up_to_15_percent_leaves_a_ledger_quorum_at_each_later_change_of_turn`
covers four changes with 7 to 50 and 100 servers, with and without notices. The tester's script passes, in one run. `membership_changes_before_the_activation_give_the_states_of_0_4_0` shows that
stored blocks replay: its digests come from the source of 0.4.0.

Another model reviewed the rule, the replay and the changed tests by reading, and kept them.

**Cost.** A server that returns as another leaves for good raises the peak by one for a day, so the floor can keep one more lost member.
