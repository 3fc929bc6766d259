# L137: mail in rows that a restart of 0.2.0 used again was not read

**Found by** a model that tested the fix of [L97](l97-superseded-reset-of-a-release.md) on processes.

**How it showed.** A restart of 0.2.0 rolled back rows in which a client had read mail. A message was then delivered in one of those rows. After the upgrade,
the client read it only once its sender had upgraded too, and had resent it.

**Cause.** The activation's record has the row count at the activation, not at the base. The client searched only the rows after those that it knew.

**Fix.** It forgets its readings if it knows more rows than that record, or if a mailbox lacks a cell of a snapshot from before the activation.

**Test.** `message_in_a_row_that_a_released_restart_has_reused_is_read` failed before. The model's script now passes.

**Cost.** As for L97, but only for clients with such evidence.

## Clients without evidence

The model that wrote that fix found that a client has no evidence left if it has read beyond those rows under 0.2.0, has over 511 new cells, or has a new cell at the
very position of the lost one.

**Fix.** Each mailbox is [rescanned](../../docs/protocol/restart.md) once, when a reply first states a restart. The rescan has its own backlog, in a new
record of the store. Forgetting every client's readings was not built: that drops the known positions of unread cells, and puts read cells before new mail.

**Tests.** `message_in_a_reused_row_that_the_client_has_passed_before_the_upgrade_is_read`, `message_in_a_reused_row_is_found_in_the_index_if_the_mailbox_cannot_name_it`
and `rescan_continues_after_a_crash` failed before. On processes, 10 of 16 servers of 0.2.0 were restarted from old copies, and the sender stayed offline. The recipient
missed the message under 0.2.0 and for 25 rounds without this fix, and read it within 3 rounds with it. In another run, a restart repeated no text that 0.1.0 or
0.2.0 had read, and no cell counted as undecryptable.

**Elsewhere.** A sender resends at the activation's record, or at its timeout. The same lack of evidence was the rest of [L97](l97-superseded-reset-of-a-release.md).

**Cost.** No bytes on the wire, because the polls replace dummies. After a network's first restart, of any release, each client decrypts its retained cells again.
After a reset or over 511 cells, it searches index pages for up to a retention period. Meanwhile it writes one more record per reply.

**Still open.** Windows must not depend on mail, so old rows are polled only in samples and sweeps. With 5,000 clients online, the rescan of a standard mailbox reads all
of 100 cells from the last 3 days, 442 of 500, and none of 600 (`rescan_polls_500_cells_before_they_expire_in_the_reference_network`). The index search starts at
the oldest rows, and is slower than their expiry. A missed message arrives when its sender resends it.
