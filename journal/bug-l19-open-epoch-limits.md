# The ledger's size limits dropped saved submissions

**Found by.** A model that reviewed the invariants.

**How it showed.** On states without consensus, the first commit after a stall of over 1,024 epochs closed the oldest, with its
saved submissions.

**Cause.** Epochs kept starting by age, although each then displaced an open one.

**Fix.** Above 31/32 of either limit, an epoch that still works is not replaced. This is a partial fix: orders, changes of t and
unusable epochs still start epochs, and the outcomes of rounds still grow, so the limits can be reached.

**Tests.** `stall_of_over_1024_epoch_lifetimes_closes_no_epoch`. `over_1024_orders_within_a_retention_period_close_no_epoch` is
expected to fail, and shows the rest.

**Cost.** With over 992 open epochs, epoch keys outlive `epoch_rounds`.
