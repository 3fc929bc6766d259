# T8: the test of corrupted steps fails its limit of 5 rounds (open)

**Found by** a model that ran the ignored `corrupting_any_step_keeps_the_promises`, which passed in 0.2.0.

**How it showed.** With 2 of 20 servers altering poll replies, one message was read after 6 rounds. The test's other 207 scenarios meet their
limits, and the checker finds no broken promise in any of the 208, including its own deadline for reading.

**Cause.** Not established. Two recipients in that run have consecutive cells in one column, for which the promises allow 6 rounds. If that
is the cause, the test's flat limit holds only for some random draws, and `assert_timely_reads` should replace it. Otherwise a fix has slowed reading.

**Test.** `messages_are_read_within_five_rounds_although_two_servers_alter_poll_replies` is expected to fail. The ignored test is unchanged.
