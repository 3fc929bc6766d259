# W130: `submit` reported success although the threshold had not fallen

**Found by** a model, on real processes. It followed the shrinkage alert: stop one server of an operator, and then submit the order for t = 2. `submit` printed
`The order is in effect`, but t stayed 3, and rounds stayed stalled.

**Cause.** An order keeps t at the members of the largest operator. A stopped server is a member for 5 more commits, or in a stall until the next probe, up to
22 rounds later. The advice named no wait, and `submit` confirmed only that the ledger had the parameters.

**Fix.** The alert says to wait 25 rounds. After an order that sets the threshold, `submit` counts each operator's members, and fails if one has kept t higher.

**Rejected.** The ledger cannot leave out a server that it does not know to be gone: that operator would hold more than t shares. If it refused the order, it
would also refuse each later one, which holds all earlier changes.

**Tests.** `shrinkage_alert_names_an_operator_that_keeps_the_threshold_from_falling` now expects the wait.
`order_for_the_threshold_reports_a_stopped_server_that_still_counts_and_works_after_25_rounds` calls the new check.

A further model found that the same file counted as successful once the stopped server had left. `submit` now also fails if an epoch with the order's parameters
has a higher threshold. The second test repeats the order, and failed before.

**Cost.** One or two downloads of the list of admissions after such an order. An early order must be signed again.
