# L157: a message waited for an expired tombstone after an unsent text was cancelled

**Found by** a model that tested the fix of [W132](w132-cancelled-message-reported-as-missing.md) on processes. The code before that fix had the bug too.

**How it showed.** A sender cancelled two long texts that had begun to leave, and then a short one that had not. It sent a report almost a retention period later, and went
offline. With a retention of 30 rounds, the recipient showed the report after 49, with a `missing_count` of 1.

**Cause.** As in [L150](l150-message-waits-for-an-expired-tombstone.md), a delivered tombstone held the floor after its cell had expired. The unsent text had kept it in
the chain, and cancelling that text did not queue it again. The model that fixed it found the same after an earlier text, whether or not its receipt arrived later.

**Fix.** Queueing a message queues the delivered tombstones at the end of the chain again, whatever has left them there.

**Tests.** `message_does_not_wait_for_an_expired_tombstone_after_an_unsent_successor_is_cancelled` and both cases of
`message_does_not_wait_for_an_expired_tombstone_that_followed_an_unconfirmed_text` failed before. In the model's script, the report is now shown after 2 rounds, with a count of 0.

**Cost.** As for W132.

## Two further paths

A model that tested this fix showed the same wait, of about 50 rounds, if the report was queued before its predecessor was cancelled, or while the tombstone's outcome was
unknown. A cancellation now also queues the preceding tombstones again, and neither path requires that they were delivered.
`message_does_not_wait_for_an_expired_tombstone_after_its_predecessor_is_cancelled` and `message_does_not_wait_for_an_expired_tombstone_whose_outcome_was_unknown`
failed before.

**Still open.** A full first fragment does not fit beside a tombstone, so a sender can stop between their cells
(`message_does_not_wait_for_an_expired_tombstone_that_has_left_in_its_own_cell`). No fix was built. A floor that passes delivered tombstones would turn the wait into
a wrong count, and would not help after an unconfirmed text.

A tester showed the same wait if the predecessor is cancelled after its last cell, which also carries the report, has left (3 of 3 runs). That path has no test.

## Fixed in 0.4.0

The [new message layer](../message-layer.md) has no tombstones, and its receipts name single messages.
