# H777: a successor that joins during a turn can stop the next one

**Found by** a model that tested the membership floor on processes. It is not fixed. The ledger test also fails under the rules of 0.4.0, whose binary was not run.

**How it showed.** 3 of 10 servers were off. A new server joined, and its predecessor left 5 rounds later. When the 3 returned as 3 others stopped, only 6 of the 7 running servers were members.
It also showed with 20 servers, if the join came in the first 5 commits of the turn.

**Cause.** The members were at the peak, so the join replaced a sleeping one. The floor then kept the departed predecessor.

**Not tried.** Replacing no absent member that the floor needs, and removing the predecessor above the peak.

**Test.** `successor_that_starts_before_its_predecessor_stops_displaces_no_sleeping_member_of_ten` is expected to fail.
