# L137: mail in rows that a restart of 0.2.0 used again was not read

**Found by** a model that tested the fix of [L97](bug-l97-superseded-reset-of-a-release.md) on processes.

**How it showed.** A restart of 0.2.0 rolled back rows in which a client had read mail. A message was then delivered in one of those rows. After the upgrade,
the client read it only once its sender had upgraded too, and had resent it.

**Cause.** The activation's record has the row count at the activation, not at the base. The client searched only the rows after those that it knew.

**Fix.** It forgets its readings if it knows more rows than that record, or if a mailbox lacks a cell of a snapshot from before the activation.

**Test.** `message_in_a_row_that_a_released_restart_has_reused_is_read` failed before. The model's script now passes.

**Cost.** As for L97, but only for clients with such evidence.

**Still open.** A client that read beyond those rows under 0.2.0 has no evidence left, and gets the message when its sender resends it
(`message_in_a_reused_row_that_the_client_has_passed_before_the_upgrade_is_read`). So does one with over 511 new cells, or with a new cell at the very position of the lost one.
Every client of a restarted network could forget its readings instead. That was rejected untried: each would poll its retained mail again before new mail, and one with
over 511 cells since the last reset would search the whole index.
