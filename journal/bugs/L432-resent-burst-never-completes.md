# L432: a burst to a recipient that has not accepted its sender never completed

**Found** in the project's own run, and repeated by a model on processes: 238 or 239 of 240 texts were read after 250 rounds.

**Cause.** Such a recipient sends no receipts, and cannot tell a needed copy from a duplicate before it polls it. A sender with 24 mailboxes repeated the
whole burst at four times the recipient's rate, so a random part of each repetition expired.

**Fix.** Resends after a timeout take at most 3 cells per round and recipient (`is_resend_rate_reached`). The count follows from the
submissions of the messages, so nothing new is stored. Different senders already have different timeouts, which double. A file's timeout
sends only a query.

**Tests.** `burst_to_a_silent_recipient_is_resent_at_half_of_its_rate_and_delays_no_other_recipient` failed with 20 cells in one round.
The process test `recipient_names_the_sender_of_a_burst_beyond_its_polls_and_resends_deliver_the_rest` no longer accepts the sender.

**Cost.** A client with over three mailboxes takes longer to resend to one recipient, and its new messages to that one wait behind the resends.
