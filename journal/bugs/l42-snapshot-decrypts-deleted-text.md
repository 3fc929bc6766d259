# L42: an unlocked device decrypted the resend of a deleted message

**Found by** a model that read the fix of L13, and confirmed by another with a unit test.

**Cause.** The recipient drops a resend of a message that it has deleted, but kept the ratchet state from before that cell. With the
recorded cell, that state revealed the deleted text.

**Fix.** A deletion stores the highest identifier that has been read. Each state decrypts a cell that repeats such a message, which erases
that cell's key and no other, and the earlier states are then erased as at a deletion.

**Failed.** The first fix erased all states. A model that tested it lost a message after restores at both ends, because the backup's
states were the only keys of later cells. A second cell of the same transaction also stored the erased states again.

**Tests.** `no_snapshot_decrypts_the_resend_of_a_deleted_message`,
`restored_recipient_decrypts_the_cell_after_the_resend_of_a_deleted_message` and `resend_of_a_message_that_is_not_deleted_erases_no_snapshot`.

**Cost.** Such a cell can make the client encrypt the conversation's remaining texts again. A resend that the device never fetches stays
decryptable, like every cell that it has missed.
