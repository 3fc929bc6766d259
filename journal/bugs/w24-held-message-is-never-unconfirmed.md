# W24: a message to a blocked or revoked contact was never marked as unconfirmed

**Found by** a model that read the fix of L14.

**How it showed.** The message stayed plainly `delivered` after it may have expired, and `send --wait read` never returned.

**Cause.** Timeouts skipped such contacts, because a resend would show a delivered message as not sent. The mark came from the same timeouts.

**Fix.** A timeout of such a contact sets the mark, and queues nothing. A contact with a held message is not in the index of timeouts, so
the scan that runs 16 times per retention period marks the messages whose timeouts end before the next scan.

**Tests.** `receipt_of_a_blocked_recipient_becomes_overdue`, which was expected to fail, and
`receipt_of_a_revoked_recipient_becomes_overdue_although_a_later_message_is_held`.

**Cost.** Behind a held message, the mark can come a sixteenth of a retention period early.
