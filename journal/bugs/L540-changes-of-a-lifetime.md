# A text got the wrong one of two unfetched lifetimes

**Found.** A model that tested the fix of S501 changed a lifetime twice while the contact was offline. A text from between the
changes never disappeared (S545), and one from after "off" was erased at its writer.

**Cause.** A text was compared only with the current setting, and its writer applied the first notice before it had read the second.

**Fix.** A client keeps the 16 earlier settings of a conversation, and a text gets the one of its time. Its writer decides once it
has the receipt, or no cell of the peer is unread.

**Tests.** `text_that_is_written_between_two_unfetched_changes_has_the_first_lifetime`,
`text_that_is_written_after_two_unfetched_changes_has_the_second_lifetime`.

The times were those of two devices, which caused [L542](L542-backdated-lifetime.md).
