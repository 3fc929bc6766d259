# W83: the monitor named an order that could not lower the threshold

**Found by** a model, on real processes. 15 servers shrank to 9, of which one operator had 3. The order that the alert named was "in effect", t stayed
at 3, and the alert repeated.

**Cause.** No order lowers t below the members of one operator, and the alert ignored that.

**Fix.** The alert first names each such operator, and the number of servers that it must stop.

**Test.** `shrinkage_alert_names_an_operator_that_keeps_the_threshold_from_falling`.
