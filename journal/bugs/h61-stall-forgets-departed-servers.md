# H61: a stall made members forget departed servers

**Found by.** A model that read the code. Another reproduced it on the ledger's rules.

**How it showed.** The first commit after an outage or a jump of the clocks of over a retention period removed the address of every
departed server. Members then no longer dialed it, so it could not return if the addresses that it knew had left.

**Cause.** The age of an address was the difference of two block rounds, whereas rows already aged only while rounds commit.

**Fix.** The ledger records each departure in retention rounds, and compares those.

**Test.** `stall_does_not_count_toward_the_time_for_which_members_dial_a_departed_server` failed before.

**Cost.** Up to 7 bytes of state per departed server, for one retention period.
