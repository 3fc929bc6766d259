# L13: restores lost saved messages

**Found by** a model that tested release 0.2.0, which documented both cases as limits.

## A plain copy of the sender

**Cause.** The copy repeats message keys. If its cell was decrypted first, the key of the original's saved cell was erased.

**Fix.** The recipient keeps its ratchet from before each of the latest 16 receiving chains, under the conversation's text key. Such
a state decrypts only texts that the store holds anyway, and each deletion or cancellation erases all of them. Salting the keys
would not have helped, because the recipient has erased the chain key.

**Test.** `saved_cell_decrypts_after_a_plain_copy_of_its_sender_has_used_its_key`.

**Cost.** Forward secrecy now starts at a deletion, not at decryption. The store has up to 16 more ratchets per contact. The message
is still lost if the recipient deletes or cancels a message of that conversation between the two cells.

## Backups at both ends: open

The message is newer than both backups, so its text exists only in the published cell. Whatever lets the restored recipient decrypt
it lets any holder of the old backup decrypt later, deleted mail. A backup with ratchets would give up that secrecy, and still lose a
message that follows one more exchange. No fix keeps both properties. The recipient reports an undecryptable cell.
`delivered_message_is_read_after_both_ends_restore_earlier_backups` is expected to fail.

A restored recipient also cannot know what it showed after its backup, nor a restored sender what it sent, so repeats and late
messages remain.
