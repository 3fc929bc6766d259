# Messages were saved in an epoch whose keys were lost

**Found by.** A model that tested restarts on separate processes.

**How it showed.** 5 of 10 servers survived a restart, 3 of them from backups. Messages that were saved in the first epoch never
arrived. That epoch also stayed open, and kept joins from raising t for a retention period (H31).

**Cause.** A stalled ledger cannot record new keys, so the first epoch named the lost ones. A readmitted member's first key had been
erased too. Members acknowledged submissions whether or not anybody could open them.

**Fix.** A member refuses a submission if it lacks its own key of the epoch, or if the ledger shows fewer members with keys than the
input quorum. The ledger remembers the lost keys of superseded epochs, and one with too few keys no longer limits t.

**Tests.** `message_that_is_saved_after_half_of_the_epoch_keys_are_lost_is_delivered`, which failed before, and
`open_epoch_limits_the_threshold_only_while_enough_of_its_keys_exist`.

**Cost.** A server that has lost its disk acknowledges nothing until the next epoch, which starts early if a committee needs it. After such a restart, mail waits 2 more rounds.
