# L40: a tombstone hid later mail

**Found by** a model that tested the fixes after 0.2.0, on processes. A sender cancelled a message, deleted the next while it was saved,
and wrote a third. A restored recipient did not show the third.

**Cause.** The sender removed the deleted message at its delivery, and kept the earlier tombstone for its successors. The floor stayed at
the tombstone, so the recipient waited for the deleted message until its timeout.

**Fix.** A delivered tombstone is removed once a later message is, since the recipient then has a gap either way.

**Test.** `tombstone_before_a_deleted_message_does_not_hide_their_successor`.

**Cost.** A recipient that misses the tombstone too counts the cancelled message as missing.
