# H688: a crash of 30% in the round after a joint join stalls the rounds

**Found by** a model that tested the fix of [H503](H503-second-servers-never-rejoin.md) on processes. It is not fixed.

**How it showed.** Five servers joined five, and three of the ten crashed before the next commit. Three live servers held the mailboxes, and four were needed.

**Cause.** Only members get shares, and the joins raise t at once. No commit can come between them. The same two crashes would have stalled the five without the joins.

**Not tried.** Resharing the mailboxes to the newcomers before they count as members.

**Test.** `mailboxes_survive_a_crash_of_30_percent_directly_after_a_joint_join` is expected to fail.
