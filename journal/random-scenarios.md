# Scenarios for the faults that the random ones missed

**Problem.** The lab's random faults found none of the bugs of 0.2.0 that take a long stall, a cancellation in transit, a clock step,
fast growth, lasting loss or a restart.

**Decision.** Six further scenarios draw those faults from the seed. Adding them to the random faults would have changed the workload
of every existing seed.

**Result.** A model wrote them after the fixes, and ran 6 seeds of each with 10 servers and 6 clients. Five passed. `clock-steps` failed
`uniform_traffic` in 5 seeds, which is H45. They were not run against 0.2.0, so it is not shown that they would have found its bugs.

**Limits.** The dropbox holds only the rows of 15 saturated rounds, far below its budget. A deletion is recorded as `may_arrive`, so the
checker does not test that it stops a queued message. A client may send nothing in the round in which its own clock steps.
