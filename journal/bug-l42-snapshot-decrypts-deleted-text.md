# L42: an unlocked device decrypted the resend of a deleted message

**Found by** a model that read the fix of L13, and confirmed by another with a unit test.

**Cause.** The recipient drops a resend of a message that it has deleted, but kept the ratchet state from before that cell. With the
recorded cell, that state revealed the deleted text.

**Fix.** A deletion stores the highest identifier that has been read. A cell that repeats such a message adds no state, and erases the
existing ones as a deletion does.

**Tests.** `no_snapshot_decrypts_the_resend_of_a_deleted_message` and `resend_of_a_message_that_is_not_deleted_erases_no_snapshot`.

**Cost.** Such a cell can make the client encrypt the conversation's remaining texts again. A resend that the device never fetches stays
decryptable, like every cell that it has missed.
