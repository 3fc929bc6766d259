# H153: replacing lost key holders does not let the network grow (open)

**Found by** a model that tested the fix of [H147](bug-h147-revoked-key-holders-block-growth.md) on processes. Revoking the lost servers instead ends the wait.

**Cause.** A replaced or lost holder of an earlier open epoch counts as having its keys, so that epoch limits t for up to a retention period.

**No fix was built.** Discounting replaced holders would not end the tester's case: the second replacement is refused, because it would raise t itself.

**Test.** `open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_replaced` is expected to fail. It shows only the count of replaced holders.
