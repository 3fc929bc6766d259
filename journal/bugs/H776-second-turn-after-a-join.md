# H776: after a join during a turn, the second change of turn stops the rounds

**Found by** a model that tested the membership floor on processes. It is not fixed.

**How it showed.** 4 of 16 servers were off, and 1 joined. They returned as 5 others stopped, and those as 5 further ones did. Only 10 of the 15 members then ran. On processes, that was shown with SIGTERM.

**Cause.** A returning former member replaces one of the group that has just stopped, so the members never exceed the old peak while the turns continue. The floor stays at 90% of the old size.

**Not tried.** Counting a recent member toward the peak if a former one replaces it, or if it gives notice within 5 commits of that return.

**Test.** `any_70_percent_include_a_ledger_quorum_at_the_second_change_of_turn_after_a_join` is expected to fail.
