# W83: the monitor named an order that could not lower the threshold

**Found by** a model, on real processes. 15 servers shrank to 9, of which one operator had 3. The order that the alert named was "in effect", t stayed
at 3, and the alert repeated.

**Cause.** No order lowers t below the members of one operator, and the alert ignored that.

**Fix.** The alert first names each such operator, and the number of servers that it must stop.

**Test.** `shrinkage_alert_names_an_operator_that_keeps_the_threshold_from_falling`.

**A regression.** A model that tested the programs followed that advice with 12 servers of 4 operators. The remaining 8 could neither run a round nor decide
the order. The alert now names the lowest threshold whose steps leave both quorums. If there is none, it asks for further operators, or leaves a stall to its
own alert (`shrinkage_alert_stops_no_server_that_a_quorum_needs`).
