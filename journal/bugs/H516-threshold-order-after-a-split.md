# H516: the order that lowers the threshold could not be submitted after a split

**Found by** a model that tested a split network on processes.

**Cause.** After a restart of a minority, the organizer changes a parameter at the majority, and imports that. The imported epoch's serial then exceeds the restart's, so its bound
on the threshold outlasted the restart. Each credential, and thus `submit` and the monitor, refused the restarted part's epoch, as the majority's clients do.

**Fix.** The organizer's tools take the bound of a higher lineage from its signed permit, as servers do. They send no mail, and clients keep their rule.

**Test.** `order_for_the_threshold_reaches_a_restart_whose_parameters_a_lost_part_has_superseded` failed before.

**Cost.** None.
