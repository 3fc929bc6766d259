# W24: a message to a blocked or revoked contact is never marked as unconfirmed

**Found by** a model that read the fix of L14. **It is open, and no fix was built.**

Timeouts skip such contacts, because a resend would show a delivered message as not sent. The mark comes from the same timeouts, so the
message stays plainly `delivered` after it may have expired. After an unblocking it is marked and resent.

`receipt_of_a_blocked_recipient_becomes_overdue` is expected to fail.
