# L73: resends of deleted messages were shown out of order

**Found by** a model that tested the fix of [L43](l43-restart-and-resends.md) on processes. Before that fix, these messages were lost.

**How it showed.** A sender with 4 mailboxes resent deleted messages. In 4 of 5 pairs, some were reported as missing and then shown late. A
later message could also stay `delivered` until its timeout. Another model showed the same order with one mailbox, after a deletion during a resend.
That sender was told that it was safe to go offline.

| cause | fix | test |
|---|---|---|
| Deleted messages do not hold the floor, so the recipient took each gap among them for final. The cells of one round are in random rows, and any can fail. | The sender submits no later message until a sealed resend is delivered. | `sealed_resends_are_shown_in_order_although_their_rows_are_reversed`, `sealed_resends_and_their_successor_are_shown_in_order_although_any_cell_is_lost` |
| The recipient waited only for the rows before the first statement of a floor. | A new fragment up to the floor raises that row. | `sealed_resend_waits_for_earlier_rows_although_its_floor_is_known` |
| If a deleted message was saved but not committed, its floor update preceded its resend. | It follows the resend, which holds the floor until then. | `delivered_successor_waits_for_the_resend_of_a_deleted_message_that_was_not_committed` |
| The client showed "safe to go offline" during a sealed resend. | The resend counts as undelivered mail. | `sealed_resend_counts_as_undelivered_mail` |
| A late message replaced the receipt of its successor. | It takes the payload's second receipt. | `late_message_does_not_replace_the_receipt_of_its_successor` |

All six tests failed before the fix. The first one demanded two cells in one round, and now reverses whatever four mailboxes submit.
Four tests of floor updates relied on the update preceding the resend. Their senders now have no sealed text.
The second model's script passes on processes. The first model's was not run again.

A model that tested the fix on processes found that a tombstone did not raise the row, so its successor overtook a resend. It now does
(`successor_of_a_tombstone_waits_for_the_rows_of_sealed_resends`).

**Rejected.** The resends could lower the floor. A later, delivered message would then wait for any deleted one between them that is not
being resent, until a further cell raised the floor again.

**Cost.** Deleted messages that do not share a cell are resent one per commit and confirmation, whatever the number of mailboxes. New messages
to that contact wait behind them.

**Limit.** A message that is read before the sender knows of its deleted predecessor's loss still reports that one as missing. The resend is
then shown late, as for any message that was reported missing.
