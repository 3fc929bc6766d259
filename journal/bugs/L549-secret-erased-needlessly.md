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

## One key per contact

If the secret had decrypted the deleted message, every absent contact lost its next text, because all shared one key. This file had argued that a device
without the secret cannot give each contact its own. That was wrong: it can store public keys in advance.

**Fix.** A backup stores the public keys of 128 further generations, and a contact gets the one of its identifier. A deletion removes that leaf and all shared
generations from the secret's tree, and keeps the others. No cell or backup changes its format, and senders need no change.

**Tests.** `text_of_an_absent_contact_is_read_after_the_deletion_of_a_text_of_another`, which was expected to fail under another name,
`each_deletion_erases_the_key_of_its_contact_also_for_later_backups`, `remaining_secret_has_exactly_the_other_contact_generations`.

**Review.** Another model checked the change and the changed tests. It found that the page no longer offered to erase the remaining keys, which the status now reports.

**Cost.** 128 key derivations and 5 KB per backup. The remaining keys stay until the secret's timeout.

**Open.** The writer of the deleted text still loses its next one, if that leaves before it has read the session request. A device either has that private key
or lacks it, so it decrypts both cells or neither. Another model checked that argument. The same holds for one other contact in 128, and for all contacts that
know only a shared key: that of a backup of 0.4.0, of one on a full disk, or of an earlier restore of the same file. Those are choices of the design, and not proved. The client keeps the cell for
`client recover`, and its sender resends it on its return. `text_of_an_absent_contact_is_read_after_the_deletion_of_a_text_with_the_same_key` is expected to fail.

**What no fix can achieve.** A contact of 0.4.0 has encrypted all of its cells to one key, with independent encapsulations, and later cells may already be on their way. A device that decrypts the next of those
does not know its encapsulation yet, and so needs that private key, which also decrypts the deleted one. As another model noted, this assumes that an HPKE key cannot be punctured afterwards, for which
no practical method is known. It says nothing about the cells of a future format.

| considered, not built | why not |
|---|---|
| Keep the key until that contact has answered | A deleted or disappeared text stays decryptable for up to 30 days. |
| A hash chain at the sender, from one encapsulation | If it outlasts an exchange, a copy of the sender reads all later cells. If not, the next cell can start a chain that the restored client has not seen. |
| Each cell also gives the backup's holder a one-time key, to which its sender encrypts the next ones | The restored client could erase the contact's key, and keep the newest one-time key. It would fix this and L546 unless the cell of that key has expired or is lost. Two further wrapped keys do not fit into a cell, so it needs shorter chunks, or an own construction instead of HPKE, which nobody has analyzed. |
| A key that can be punctured at each cell | It would fix this and L546. It needs a pairing-based scheme with longer keys and ciphertexts, so shorter chunks, and a conversion of all stored ones. |
