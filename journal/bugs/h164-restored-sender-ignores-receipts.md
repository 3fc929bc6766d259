# H164: a restored sender ignores receipts during timeout resends

**Found by** a model, on processes. With a retention of 30 rounds and 41 unconfirmed cells in the backup, no message was confirmed within 130 rounds, although the
recipient answered. No mail was lost. At the default retention, that takes thousands of cells.

**Cause.** A restored sender ignores receipts while a message of its backup is undelivered, because one may cover that message's tombstone. This also holds for a
message that it has delivered since the restore, and is resending.

**No fix was built.** It needs a stored record of each message's first delivery after the restore.

**Test.** `restored_sender_accepts_a_receipt_during_a_timeout_resend` is expected to fail.

## Fixed in 0.4.0

The [new message layer](../message-layer.md) has no tombstones, and its receipts name single messages.
