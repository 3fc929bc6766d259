# Deleted, cancelled or blocked texts were sent

**Found.** Models that tested 0.4.0 found four ways. A text that was deleted during an outage was sent after it. `--block
--cancel-held` skipped a message whose cell had no outcome. A restored client sent what its original had cancelled. The page said
that a copy was cancelled, from a dialog that was out of date.

**Cause.** A deletion kept an unsaved text whenever a later header named it. The block's cancellation selected by `is_held`. A
restore resumed the backup's queue. A deletion returned nothing.

**Fix.** A deletion retracts the headers of the unsaved successors, which leave again with new ones. One transaction cancels all
unsent messages of a conversation. A restore, or a detected copy, takes each never saved message out of its conversation until
`qpost release`. A release keeps the identifier if no later message exists. Otherwise the message gets a new one and states the
original, so a recipient shows it once. A receipt for a held message confirms it. A deletion compares the states before and after
it, and reports each message's outcome.

**Tests.** `store::tests::held_messages`, `store::tests::deletion_report`, and
`restored_client_holds_its_queue_until_the_user_decides`. The model has single deletions, blocks and releases, and the invariant
`WithdrawnTextIsNotSent`. It exempts a held text from the checks of order, as it does a cancelled one.

**Cost.** A restored or moved client sends its queue only after a command. A deletion can cost a cell for the successors. If a
message arrives under two identifiers and one stays incomplete, its parts stay on the recipient's device for up to two retention
periods, even after a deletion.
