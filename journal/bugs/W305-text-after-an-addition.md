# W305: a new member silently missed texts that followed its addition

**Found** by a model that tested the promises with the lab.

**Cause.** A writer uses the old key until it has read its own snapshot.

**Fix.** A text has the new key if the epoch had started before its writer's latest mailbox reply. For any other, the writer sends a floor cell under the new key
with the time of the queueing. The newcomer compares that with the time of its addition, and gives the notice of loss.

Repeating such texts under the new key would let a wrong clock add a reader. A comparison of rounds would give a false notice for each text of the last
four rounds before an addition.

A model that tested this fix found three gaps. A writer could leave between its text and the floor cell, which now goes first. A released text stated the time
of its writing. One writer's later omission hid another's earlier one.

**Tests.** `omission_precedes_its_text_and_has_the_time_of_the_release`,
`new_member_is_told_only_of_a_text_under_the_old_key_that_follows_its_addition`, and the model without `ReportOmittedText`.

**Cost.** One cell of each writer that has written within three rounds before an addition, and a text that waits for that cell. If a stopped writer's clock is behind by more than the time since the
addition, the notice is missing.
