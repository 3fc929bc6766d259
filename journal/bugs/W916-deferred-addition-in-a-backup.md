# W916: a restored owner drops an addition that its original had deferred

**Found by** a model that tested on processes, in 5 of 14 timings. It is open, and no fix was tried.

**How it showed.** A backup had a change of role, a text and an addition in its queue. The original was lost between their two epochs. The restored owner never added that member, and gave no notice.

**Cause.** `take_changes` defers an addition that follows a text. `adopt_members` assumes that the original has applied all of the backup's additions.

**Test.** `restored_owner_keeps_an_addition_that_its_original_has_not_reached` is expected to fail.
