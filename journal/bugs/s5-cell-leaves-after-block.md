# S5: a queued message left after a block or deletion

**Found by** two models that tested release 0.2.0.

**Cause.** The recipient was checked only when the cell was taken, 0.08 rounds before sending, or half a round on a slow device.

**Fix.** Each block, deletion and cancellation increments a counter for its contact. The round loop compares it just before building,
and otherwise builds a dummy, with the same work at the same time.

A cell that is built still leaves, 0.02 rounds later. Replacing it would take a second sharing in every round, and a message is
`queued` from its departure to the acknowledgements in any case.

**Test.** `cell_that_is_taken_but_not_built_stays_on_the_device_after_a_block_deletion_or_cancellation`.

**Cost.** Other mail in the withdrawn cell waits one round.
