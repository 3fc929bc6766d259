# H51: an operator that had vanished kept rounds stalled

**Found by** a model, on real processes. The 3 servers of one operator vanished from 12 members at t = 3. The order for t = 2 was "in effect", but
t stayed, and no round committed.

**Cause.** An order keeps t at the members of the largest operator, and counted the unresponsive ones, which only a commit or a lower t removes.

**Fix.** The order removes the unresponsive members if that ends the stall under this bound, and then counts the others. If the operator returns,
at most t of its servers can join.

**Test.** `operator_that_has_vanished_does_not_keep_the_threshold_of_a_stall`.
