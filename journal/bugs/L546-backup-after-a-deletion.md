# A backup after a restore and a deletion could not read the waiting mail

**Found.** A model that tested the fix of L452 restored a client, deleted an old message offline, and restored a new backup of it.

**Cause.** A new backup omitted the restored secret after any deletion, because a file outlasts the erasure of that secret.

**Fix.** A new backup inherits the secret for as long as the device has it, with its due erasure. A first fix did so only if no message
had arrived since the restore, and otherwise printed a warning.

**Test.** `backup_after_a_deletion_reads_the_waiting_mail_and_keeps_the_erasure_due`.

**Cost.** A file from between a deletion and the next reading decrypts the recorded cell of the deleted message, as the restored file does.
`client backup` says so. One key decrypts that cell and the waiting mail, so no file can have only the latter.

[L549](L549-secret-erased-needlessly.md) concerns the device's own secret.
