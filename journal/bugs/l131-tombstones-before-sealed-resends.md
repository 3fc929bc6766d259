# L131, W132: resends of deleted messages lacked their tombstones

**Found by** a model that tested deletions and cancellations on processes. The model that fixed them found the third case with random operations on two stores.

In each case, a sender had cancelled a text that had begun to leave, and the recipient was away beyond retention.

| how it showed | cause | fix | test |
|---|---|---|---|
| L131: the sender deleted the next message during its resend, and was told that it was safe to go offline. The recipient showed it two retention periods later. | The deleted message became a floor update, so the tombstone had no successor and was never sent. It still held the floor. | A deletion copies the tombstones before a sealed message, which are resent with it. Once a copy is gone, an unsent tombstone does not hold the floor of a sealed message. | `sealed_resend_does_not_wait_for_a_tombstone_that_is_never_sent` |
| W132: after a deletion before the resend, the recipient reported the cancelled text as missing. | The deletion removed the delivered tombstone. | The same copies. | `sealed_resend_reports_no_cancelled_message_as_missing` |
| It did so too if the tombstone's successors were deleted before they left, and the sender wrote again. | The same. | Keeping the tombstone caused [L150](l150-message-waits-for-an-expired-tombstone.md), and was undone. [W132](w132-cancelled-message-reported-as-missing.md) has the later fix. | `delivered_tombstone_is_resent_with_a_message_that_follows_a_deletion` |
| L131 also showed if the sender cancelled a saved text during its resend, and then deleted the conversation. | The cell with the texts before and after it stated the floor of the first. The floor update that should raise it had no successor, and was never sent. | Such a resend does not hold the floor of the cell that completes it. | `sealed_resend_does_not_wait_for_a_floor_update_that_is_never_sent` |

All four tests failed before. The first model's scripts now pass. In 3,000 random sequences of sending, failure, expiry, cancellation and
deletion, the recipient then read every saved message in order, and reported none as missing. That run had the fix that was undone.

**Cost.** A tombstone can be sent twice, once as its copy, which delays later mail to that contact by a round.
