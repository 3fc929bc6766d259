# L711: a member was not told of a confirmation

**Found** by the groups' model (seed 328885). A member had rejected a text whose writer never learned of that, and got no notice of loss.

**Cause.** A member stores only the latest epoch whose key it lacks. It read its removal first, whose omitted key stood for the unknown epochs before the confirmation too. The confirmation's snapshot then brought that key.

**Fix.** The unknown epochs stay missing until they are reported.

**Test.** `member_that_reads_its_removal_before_a_confirmation_is_told_of_that`.

**Cost.** None.
