# W134: the shrinkage alert named an order that could not end the stall

**Found by** a model, on real processes. With 9 of 13 members live at t = 4, and 3 of one operator, the alert named t = 3, which needs 10. The order lowered the
threshold, and rounds stayed stalled.

**Cause.** The alert checked the quorum only for a threshold that needs an operator to stop servers.

**Fix.** It checks each. If none suffices, the alert of the stall names the remaining actions.

**Test.** `shrinkage_alert_of_a_stall_names_no_threshold_that_needs_more_servers_than_are_live` failed before.
