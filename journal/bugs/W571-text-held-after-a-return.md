# W571: a text was held after its writer had returned

**Found** by a browser test, in one of three runs: the first text of a member that had left and joined again did not reach the owner.

**Cause.** If the owner invites a member before it has read that member's departure, it later starts a new membership. A text that the member had queued
meanwhile had an audience from before that membership, so no key had exactly its readers.

**Fix.** A writer counts itself in every audience. An exclusion still holds its texts.

**Tried and dropped.** For the other writers, a return is a removal and an addition, which holds their queued texts. Counting a member that every epoch between
had listed avoided that, but the model found a resend that was shown out of order (seed 70260), and a removed member in an audience after a confirmation (seed 70928).

**Test.** `text_after_a_repeated_invitation_is_not_held_by_the_earlier_departure`, which was expected to fail.

**Cost.** None.
