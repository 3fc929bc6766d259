# L9: senders did not resend what a restart had lost

**Found by** a model that tested release 0.2.0. A restart voided a round that its sender had seen as `delivered`.

**Cause.** Nothing told clients what a restart had discarded. They also ignored replies with fewer rows than they knew.

**Fix.** Mailbox replies list the restarts. After one that voided, discarded or rolled back any row, a client resends each delivered
message without a receipt. After a rollback it forgets the reused rows, and finds their new cells from the whole mailbox, or through
index pages if that has over 511 cells. Known cells in lost rows count as expired.

**Tests.** `delivered_message_in_a_voided_row_is_resent_and_the_row_is_no_longer_read` and
`delivered_message_is_resent_and_read_after_a_rollback_reuses_its_row`.

**Cost.** A sender does not know its cells' rows, so it also repeats messages that were kept. It cannot resend deleted ones.
