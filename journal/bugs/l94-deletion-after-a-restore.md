# L94: a deletion after a restore made waiting mail undecryptable

**Found by** a model that read the code, and confirmed by others with a unit test and on processes.

**How it showed.** A restored client deleted a conversation before it had fetched that contact's waiting mail. It counted those cells as undecryptable,
and requested a session. The mail was lost if its sender never returned.

**Cause.** A restored client had its backup's ratchets only as snapshots. A deletion erases all snapshots, because they can decrypt deleted texts.

**Fix.** It also keeps the backup's current ratchet under the ratchet key, without its sending keys. That copy decrypts each cell that it can, which
erases the cell's key, so a deletion need not erase it. The newest snapshot could not serve: in the backup of a restored client, it decrypts stored texts.

The copy also has the keys of cells that the original may have read and deleted, and that have expired since. It is therefore erased once a row from after
the backup has expired or a restart has lost rows, as soon as the mail that waited then has been read.

**Tests.** `restored_recipient_reads_waiting_mail_after_it_deletes_the_conversation`, which was expected to fail,
`backup_ratchets_keep_the_keys_of_waiting_cells_and_none_of_read_cells`,
`backup_ratchets_are_erased_once_a_cell_may_be_missed_and_the_waiting_mail_is_read` and
`session_without_sending_keys_decrypts_the_next_chain_and_repeats_no_message_key`.

**Cost.** A backup and a restored store have one more ratchet per contact. Until the copy is erased, an unlocked device reveals the text of cells
that it has not fetched even after a deletion, as one that was never restored does.

**Limit.** After the copy is erased, a deletion leaves no key for a message that the contact encrypts before it has the session request. That message needs
a resend, like [any such message](l43-restart-and-resends.md) after a further exchange.
`message_that_precedes_the_request_is_read_after_a_deletion_and_the_expiry_of_the_backup_ratchets` is expected to fail. The chain key that would decrypt
it also decrypts the expired cells before it.

## A backup after the deletion

**Found by** a model that tested the fix. A restored client deleted a conversation, and made a backup before its session request had left. A client
that was restored from that requested no session, so the contact's next message needed a resend.

**Cause.** A restore takes the request's prekey from the newest snapshot, which the deletion had erased.

**Fix.** Such a backup gets a snapshot with only the prekey of the pending request.

Another model found that the first version missed a request that had left but had no answer. The second restore repeated it with a new prekey,
and the contact ignored the repeat. The snapshot now covers that request too.

**Tests.** `second_restore_requests_a_session_after_a_deletion` and `second_restore_gets_a_session_after_an_unanswered_request_and_a_deletion`.

## Later

[Backup keys](../backup-keys.md) have fixed the cases that this entry leaves open.
