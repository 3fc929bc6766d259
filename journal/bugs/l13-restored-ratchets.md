# L13: restores lost saved messages

**Found by** a model that tested release 0.2.0, which documented both cases as limits.

## A plain copy of the sender

**Cause.** The copy repeats message keys. If its cell was decrypted first, the key of the original's saved cell was erased.

**Fix.** The recipient keeps its ratchet from before each of the latest 16 receiving chains, under the conversation's text key. Such
a state decrypts only texts that the store holds anyway, and each deletion erases all of them. Salting the keys
would not have helped, because the recipient has erased the chain key.

**Test.** `saved_cell_decrypts_after_a_plain_copy_of_its_sender_has_used_its_key`.

**Cost.** Forward secrecy now starts at a deletion, not at decryption. The store has up to 16 more ratchets per contact.

A cancellation erased the states too, and so lost the message. It now keeps them, since they decrypt only received cells
(`saved_cell_decrypts_after_a_plain_copy_has_used_its_key_and_the_recipient_has_cancelled_a_reply`). They do yield the Olm key of the
cancelled cell, but its envelope needs the contact's key.

A deletion between the two cells still loses the message. Both cells have the same message key, so no state decrypts one and not the
other. `saved_cell_decrypts_after_a_plain_copy_has_used_its_key_and_the_recipient_has_deleted_the_conversation` is expected to fail.

**Failed attempt.** Each start of a client skipped a random number of 32 to 511 message keys, so that two copies use different ones. The
test's message arrived if the copies shared a sending chain. It was still lost if each started its own, which is the state after every
received cell: the recipient's one ratchet key decrypts both chains, so the deletion must erase it. The attempt was not kept, since it also
fills the recipient's store of skipped keys. Keys that can be punctured at a random value of each cell would fix both cases. Olm has none,
and replacing it was not tried.

The states have no time limit, because one would hide nothing: they are under the same key as the texts that they decrypt. The
exception was a resend of a deleted message, which is [L42](l42-snapshot-decrypts-deleted-text.md).

## Backups at both ends

**Cause.** The message is newer than both backups, so its text exists only in the published cell, and a backup had no ratchet.

**Fix.** A backup has each contact's ratchet and its earlier states. The restored client keeps them among those states, so it never sends
with them, and a deletion erases them. A restored recipient thus also reads such a message without waiting for its sender.

**Tests.** `delivered_message_is_read_after_both_ends_restore_earlier_backups`, which was expected to fail, and
`backup_of_a_restored_recipient_still_decrypts_the_next_chain_of_its_sender`.

**Cost.** Whoever has a backup, its passphrase and the recorded cells also reads what each contact sent until the next exchange, even if
the device has deleted it. A backup grows by up to 16 ratchets per contact.

## Open

Once the sender has received a ratchet key that is newer than the recipient's backup, no state of the backup decrypts its cells.
`message_after_a_further_exchange_is_read_after_both_ends_restore_earlier_backups` is expected to fail. The recipient reports an undecryptable cell.

No protocol fixes that and keeps what a backup reveals bounded. Take any message that follows the backups by any number of exchanges. When
its sender encrypts it, no restore has happened, so the cell is the same as in a run without one. If both devices are then lost, all that the
restored clients ever compute follows from the two backups, the servers' data and new randomness. If they recover the text, so does a thief of
those backups, by running them against recorded cells. That holds for every later message, so the backups would decrypt all later mail, even
what both devices have deleted. With a sender that never returns instead of a restored one, the recipient's backup alone would.

A restored recipient also cannot know what it showed after its backup, nor a restored sender what it sent, so repeats and late
messages remain.

## Later

[Backup keys](../backup-keys.md) have fixed the cases that this entry leaves open.
