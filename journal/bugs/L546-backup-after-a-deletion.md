# A backup after a restore and a deletion could not read the waiting mail

**Found.** A model that tested the fix of L452 restored a client, deleted an old message offline, and restored a new backup of it.

**Cause.** A new backup omitted the restored secret after any deletion, because a file outlasts the erasure of that secret.

**Fix.** A new backup inherits the secret for as long as the device has it, with its due erasure. A first fix did so only if no message
had arrived since the restore, and otherwise printed a warning.

**Test.** `backup_after_a_deletion_reads_the_waiting_mail_and_keeps_the_erasure_due`.

**Open.** A file from between a deletion and the next reading decrypts the recorded cell of the deleted message, as the restored file does.
`client backup` says so. One key decrypts that cell and the same contact's waiting mail, so a file has both or neither. Only the one-time or puncturable keys of
[L549](L549-secret-erased-needlessly.md) would separate them, so this is a bug and no limit.
`backup_from_between_a_deletion_and_the_next_reading_lacks_the_key_of_the_deleted_text` is expected to fail.
