# The ledger's size limits dropped saved submissions

**Found by.** A model that reviewed the invariants.

**How it showed.** On states without consensus, the first commit after a stall of over 1,024 epochs closed the oldest, with its
saved submissions.

**Cause.** The limits on the number and the bytes of open epochs were enforced by closing the oldest.

**Fix.** Since the activation, no limit closes an epoch. Above 31/32 of either limit, an epoch that still works is not replaced.
Orders, changes of t and unusable epochs still start one, since privacy or delivery needs it. Above the limit on bytes, servers
refuse submissions, which stops the growth of the outcomes.

**Tests.** `stall_of_over_1024_epoch_lifetimes_closes_no_epoch`, `over_1024_orders_within_a_retention_period_close_no_epoch`, which
failed before, and `open_epochs_beyond_their_part_of_a_snapshot_refuse_submissions_until_they_close`.

**Cost.** With over 992 open epochs, epoch keys outlive `epoch_rounds`. A retention period of open epochs fits with 500 servers and
5,000 clients. With more clients, whoever keeps every epoch open for weeks makes the network refuse mail until the oldest close.
Hundreds of further orders in that state would make a snapshot too large for a joining server until then.
