# L45: after a restart, only one mailbox's mail was resent

**Found by** a model, on processes. A sender with three mailboxes stopped while its messages were saved, and a restart voided their
row. It then showed two of them as `delivered`, and never resent them.

**Cause.** The first reply that named the restart resent the delivered messages. Those of the other mailboxes were still saved, and
their own replies then confirmed the voided round.

**Fix.** That first reply also requeues the unresolved mail of every mailbox.

**Test.** `saved_messages_of_every_mailbox_are_resent_after_their_row_is_voided`.

**Cost.** A cell that is pending at such a restart is sent twice, and its recipient drops the second.
