# L859: a restored client erased texts under a lifetime that had ended

**Found** by a model that tested the programs, in two of two runs for each history.

**How it showed.** A user set a lifetime, made a backup, and then cancelled or ended that lifetime. Both ends kept the contact's later texts. The restored client read them again, gave them the lifetime, and erased them.

**Cause.** A text that has missed a change gets the setting of its time. The restored client took its history for complete, although it lacks every change between the backup and the restore.

**Fix.** A received text from before the restored client's first round online keeps the setting that it carries, unless the user has made a change since the restore that precedes it.

**Elsewhere.** A group's restored owner had the same fault, and follows the same rule. A member's history comes from its owner.

**Tests.** `lifetime_of_a_backup_reaches_no_text_from_before_the_restore` and `lifetime_of_a_restored_owner_reaches_no_group_text_from_before_the_restore` failed without the fix.
The text of `cancelled_change_that_the_original_can_have_sent_reaches_a_text_of_the_contact` had required this loss, and now follows that round.

**Review.** Another model found no serious fault. It noted that fewer texts disappear at restored recipients, which the known issues state.

**Cost.** It widens [S852](S852-text-at-a-restored-setter.md) to the lifetimes that the backup has, and to a moved directory. The client cannot tell whether those have ended, and keeps the text.
