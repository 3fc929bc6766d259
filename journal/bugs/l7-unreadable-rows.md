# L7: a row that could never be read held up all mail

**Found by** two models that tested release 0.2.0, after a restart that voided a round, and with a mailbox beyond the capacity.

**Cause.** A cell that followed a failed submission waited for every earlier pending row. A search of zero rows never ended, and a
refused mailbox counted as unread from row 0.

**Fix.** Cells are [decrypted in any order](l2-refusals-use-keys.md). The first cell of a run waits only for cells of the ordinary
window, so an old cell no longer delays other senders. Authenticated mailbox replies list the voided rows, which the client removes
from its searches and cells. A mailbox that the complete directory lacks is ignored.

**Tests.** `unreadable_row_does_not_hold_the_cell_after_a_failed_one`, `refused_mailbox_does_not_delay_the_message_after_a_lost_one`
and `delivered_message_in_a_voided_row_is_resent_and_the_row_is_no_longer_read`.

**Cost.** A client with several mailboxes opens the directory once more per fetch.

The finder's script requires `sign` to print 0 discarded rows, but `sign` now counts the voided row. With 1 as the expected count, the script passes.
