# L71: one refused mailbox blocked a client's outbox

**Found by** a model that tested the programs as separate processes. Release 0.2.0 has it too.

**How it showed.** A restored organizer directory had given the id of an editor's second mailbox to another person. The editor read its mail,
but none of its 8 texts arrived in 40 rounds.

**Cause.** The refused mailbox was the first to ask for a cell in each round, so it took the same failed cell every time.

**Fix.** A mailbox whose latest submission was not saved sends a dummy while that of another mailbox was saved. That covers every reason for
which one mailbox fails, and changes no traffic.

The reader had a related mistake. It waited for a refused mailbox if the directory had its id for anybody, so a message after a gap stayed
hidden until its timeout. It now waits only for the client's own mailboxes. Another model showed the same for a mailbox that had had replies before a
restart discarded it (`mailbox_whose_admission_a_restart_has_discarded_leaves_no_pending_row`).

**Tests.** `mailbox_whose_submissions_are_refused_does_not_block_the_outbox` and
`mailbox_whose_identifier_belongs_to_another_client_delays_no_message_after_a_lost_one`.

**Cost.** After a single failure, that mailbox carries no mail for one round. If it is the first, a receipt can wait for its next slot.
