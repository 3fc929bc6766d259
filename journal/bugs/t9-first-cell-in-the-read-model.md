# T9: the read model lacked the wait of a first cell

**Found by** a model, when other changes moved the random draws of `polls_do_not_stall_while_rows_expire`.

**How it showed.** A sender's first message was fetched in round 12, and shown in round 13, with another sender's earlier cell.

**Cause.** The client deliberately holds a sender's first cell until the earlier rows that it is about to poll are read. Release 0.2.0 does so too.
The tests' model lacked that wait, so it held only under some draws.

**Fix.** The model has the wait. That loosens the deadline of a pair's first cell, and of the later cells that wait for it. No other deadline changes.

The system was not changed. A row's sender is unknown until the row is read, and it may be the same sender before a restore. Without the wait,
that sender's messages could be shown out of order.

**Test.** `first_message_of_a_sender_is_shown_exactly_when_the_earlier_cells_are_fetched` shows that the wait is real, and ends exactly where
the model ends it.
