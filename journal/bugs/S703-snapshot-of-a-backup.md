# S703: a restored owner's old snapshot released a writer

**Found** by the groups' model (seed 304363). A removed member could read a text that was queued after its removal was delivered.

**Cause.** The writer could not decrypt the removal, and asked for a snapshot. Between the confirmation and its epoch, the restored owner answered with the epoch of its backup, which ended the writer's wait.

**Fix.** No snapshot leaves in that interval. The same held for a restored owner's closing. Both epochs now start at once.

**Test.** `restored_owner_sends_no_snapshot_of_its_backup_after_its_confirmation_or_closing`.

**Cost.** A member that lacks the last key of an owner that closes the group right after its restore gets the notice of loss instead.
