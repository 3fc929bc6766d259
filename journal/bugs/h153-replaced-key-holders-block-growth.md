# H153: replacing lost key holders did not let the network grow

**Found by** a model that tested the fix of [H147](h147-revoked-key-holders-block-growth.md) on processes. Two of a restart's five servers were lost and
replaced, and the network stayed at 14 of 15 members.

**Cause.** A replaced holder of a superseded open epoch counted as having its keys, so that epoch limited t for up to a retention period. The first replacement
displaced a working member, and the second was refused because it would raise t.

**Fix.** A slot's assignment to other keys records the loss of the slot's keys of each superseded epoch, and that loss counts for the assignment's own join.
The first replacement can still displace a member, which then joins again. No format changes.

**Tests.** `open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_replaced` and
`replacement_of_a_departed_key_holder_counts_for_its_own_join` fail without the fix.

**Wiped holders.** Up to 0.3.0, a holder that kept its identity and lost its disk reported only the loss of its current key. Extending that report to
earlier epochs was rejected, since a restored backup may have those keys. A new [incarnation](../incarnations.md) now lists the keys that it has.

The displaced member is one that the stored mail does not need, and it joins again by itself. Without the displacement the replacement itself would wait.
