# A deletion after a restore made an absent contact's next text undecryptable

**Found.** A model that tested the fix of L452 restored a client and deleted an old message. A contact that had been offline then sent a
text before it had read the session request.

**Cause.** Every deletion erased the backup's secret, which is the only key of such a text. Most deleted messages have no cell that the secret
decrypts: those in the backup, those of groups, and those from after a contact has learned of the restore.

**Fix.** The store records which messages the secret has decrypted, and only the erasure of one of them erases it. A client that 0.4.0 has
restored has no such record, and keeps the old rule. `delete --backup-key` now always erases the secret.

**Elsewhere.** Leaving a group also erased the secret. It now does only if that has decrypted a notice of the group's owner.

**Tests.** `text_of_an_absent_contact_is_read_after_a_deletion_and_the_waiting_mail`,
`only_the_deletion_of_a_message_that_the_backup_secret_decrypts_erases_it`,
`deletion_erases_the_backup_secret_that_has_decrypted_only_a_resend_of_the_message`,
`leaving_a_group_erases_the_backup_secret_that_has_decrypted_its_keys`.

**Cost.** The secret stays more often until its timeout. It decrypts cells that the client has never fetched, as the ratchets do.

**Open.** If the secret has decrypted the deleted message, its cell and the absent contact's next one are encrypted to the same X25519 key.
A device either has that private key or lacks it, so it decrypts both or neither. The client erases it, and keeps the later cell for
`client recover`. Its sender resends it on its return. The same follows the secret's timeout.
`text_of_an_absent_contact_is_read_after_the_deletion_of_a_text_with_the_same_key` is expected to fail.

| considered, not built | why not |
|---|---|
| Keep the secret until each contact has answered | A deleted or disappeared text stays decryptable for up to 30 days. The client does not know the contacts from after its backup. |
| One key per contact | The device lacks the secret, so it cannot derive one for a contact from after the backup. It also fails if the absent contact wrote the deleted text. |
| A key that can be punctured at each cell | It needs identity-based encryption. A cell has 1 spare byte. |
