# W139: a follower skipped mail after restores with a wrong clock

**Found by** a model, on processes. One backup was restored twice, with a clock that was 30 minutes ahead the first time, or behind the second.
A script that kept its `start_index` then skipped all new mail.

**Cause.** The fix of [W70](w70-restore-repeats-inbox-indices.md) raised the next index to the device's time during the restore.

**Fix.** A restore, or the replacement of a store, only leaves a marker. The first new message raises the index, and by then the client has
corrected its clock. Outbox identifiers need only differ, so they still use the device's time.

**Test.** `follower_gets_the_first_message_after_each_restore_with_a_wrong_clock`.

**Limit.** An unblocking before the restored client was ever online gives out indices by its estimate of the time, which can be wrong.
