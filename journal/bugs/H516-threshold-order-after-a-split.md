# H516: the order that lowers the threshold cannot be submitted after a split

**Found by** a model that tested a split network on processes. It is not fixed.

**Cause.** After a restart of a minority, the organizer changes a parameter at the majority, and imports that. The imported epoch's serial then exceeds the restart's, so its bound
on the threshold outlasts the restart. Each credential, and thus `submit` and the monitor, refuses the restarted part's epoch, as the majority's clients do.

**Not tried.** An order's credential could take its bound from that order's own parameters.

**Test.** `order_for_the_threshold_reaches_a_restart_whose_parameters_a_lost_part_has_superseded` is expected to fail.
