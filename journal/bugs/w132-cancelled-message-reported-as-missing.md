# W132: a cancelled message was reported as missing

**Found by** the model that fixed [L131](l131-tombstones-before-sealed-resends.md), with random operations on two stores.

**How it showed.** A sender cancelled a text, and its tombstone was delivered. It then cancelled or deleted the unsaved successor too, and those cells expired unread.
The recipient showed the sender's next message with a `missing_count` of 1.

**Cause.** The sender removed the delivered tombstone, because no text followed it. The next message still counted it as a predecessor.

**Fix.** The delivered tombstones at the end of the chain are queued again instead, as after a failed submission. They are not sent until they have a successor, and then
leave with it. Keeping them as delivered had caused [L150](l150-message-waits-for-an-expired-tombstone.md), whose test still passes.

**Tests.** `delivered_tombstone_is_resent_with_a_message_that_follows_a_deletion` and `consecutive_cancellations_are_not_reported_as_missing_after_their_cells_have_expired`
failed before. On processes, with a retention of 20 rounds, two cancellations and a report 40 rounds later gave a `missing_count` of 1 before, and 0 now. The report
was shown within 3 rounds while its sender was offline.

**Cost.** Each such tombstone takes 35 bytes of a later cell, which can delay the next message by a round.

**Still open.** A tombstone is also removed if a saved message follows it and is deleted. Both are resent as sealed copies, but later messages wait for neither. If both have
expired, the next message rightly reports a gap, but counts the cancelled message too
(`missing_count_omits_a_cancelled_message_whose_tombstone_has_expired_with_a_deleted_one`). No fix of that was built. Waiting for the tombstone is L150, and
stating the cancelled sequence numbers needs a new payload format.

## Fixed in 0.4.0

The [new message layer](../message-layer.md) has no tombstones, and its receipts name single messages.
