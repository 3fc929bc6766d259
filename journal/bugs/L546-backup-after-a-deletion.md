# A backup after a restore and a deletion could not read the waiting mail

**Found.** A model that tested the fix of L452 restored a client, deleted an old message offline, and restored a new backup of it.

**Cause.** A new backup omitted the restored secret after any deletion, because a file outlasts the erasure of that secret.

**Fix.** It inherits the secret and its due erasure if the deleted messages are older than the secret: no message has arrived since
the restore, and the secret has inherited no earlier one.

**Test.** `backup_after_a_deletion_reads_the_waiting_mail_and_keeps_the_erasure_due`.

**Limit.** Otherwise the secret decrypts the deleted message and the waiting mail alike. The file then still omits it, and
`client backup` says to keep the earlier file, with which `client recover` reads that mail. An inherited secret decrypts a resend
of a deleted message that was submitted after the restored backup.

**Open (L549).** Once the secret is erased, a text of a contact that has not read the session request needs a resend or
`client recover`. One secret serves all contacts, so keeping it would keep the deleted message decryptable.
`text_of_an_absent_contact_is_read_after_a_deletion_and_the_waiting_mail` is expected to fail.
