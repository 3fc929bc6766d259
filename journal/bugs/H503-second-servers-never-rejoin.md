# H503: after a restart with one server per operator, the second ones never rejoin

**Found by** a model that tested restarts on processes. It is not fixed.

**Cause.** Five operators have two servers each, and the restart keeps five with t = 1. The ledger admits one server at a time, and the sixth would give its operator more
than t. Only all five together raise t to 2. The survey also omits former members while the members have a quorum, so a second restart does not help. New operators do.

**Not tried.** A transaction that admits several servers together, or a survey that keeps the servers that the ledger refuses.

**Test.** `second_servers_of_all_operators_rejoin_after_a_restart_with_a_lower_threshold` is expected to fail.
