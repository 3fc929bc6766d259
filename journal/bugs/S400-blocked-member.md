# S400, W422, L407: removals and their causes

**Found** by models that tested release 0.4.0. A blocked member read texts for up to 16 rounds. A partial directory removed all members. A reinstated or
blocked writer's texts, and the owner's last one before a closing, were `delivered` although every member rejected them.

**Cause.** "Unreachable" was one test for a block, a revocation and a directory that withholds every client. It was polled, and it dropped the notice of
the removal. The closing epoch did not wait for the owner's saved cell.

**Fix.** The block's transaction queues the removal, and withdraws a cell that is about to leave. A partial directory changes nothing, and sends no
snapshot. A notice that may not be sent is suspended, and resumed when its cause ends. A client that sees its own revocation writes nothing until it has a
further snapshot. The closing waits for the owner's texts.

**A blocked writer gets the notice of its removal**, which has no key and no member. It cannot otherwise know that its texts are rejected. It gets nothing else.

**Tests.** `block_removes_a_member_at_once_and_its_rejected_text_is_held`, `partial_directory_removes_no_member`,
`removed_client_that_has_had_a_snapshot_is_told_once_it_is_reachable`, and the model without `WaitAfterRevocation`.

**Cost.** One cell to a blocked writer.
