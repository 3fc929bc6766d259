# H800: servers with slow downlinks stopped the commits

**Found** by a model that tested the polls on shaped links, on processes. With uplinks of 8 Mbit/s, rounds of 5 s, and downlinks of 500 kbit/s at 3 of 10 servers, nothing
committed for at least 10 rounds in 7 of 10 runs, and in 1 of 3 on release 0.4.0. Killing those servers passed 3 of 3. The stop is fixed, and a slowdown remains.

**Cause.** The slow servers miss the `Ready` messages, fail with `BelowQuorum` at the end of the round, and enter the next round's attempt. They are t + 1, so
the others left their running shuffle. One that outlasted its round thus never ended.

**Fix.** A server follows more than t others only once fewer than a quorum of its attempt's participants remain. Their departure then has the effect of their crash.

**Review.** Another model found the rule safe and bounded, but noted that Byzantine servers could keep honest ones in a poll attempt until its retry is too late. A server with spare capacity thus follows into the first retry
at 0.85 of the round at the latest, even if its quorum would have finished soon after. No test has Byzantine servers that stay, or counts the polls beside slow receivers.

**Test.** `three_slow_receivers_of_10_end_no_shuffle_of_the_other_seven`. The simulation has no separate downlink, so it charges 24 µs per received byte. The tester's case passed in 2 of 2 runs,
in which the latest commit was at most 2 rounds old.

**Cost.** If the remaining quorum includes Byzantine servers that stall, its honest members leave at their own timeout, as they do when nobody has left.

## What remains

Slow receivers still cost more than dead ones while a shuffle takes about a round. The table has the commits of 12 rounds, one number for each seed. Ten healthy servers have 8 or 9 there,
and the seven that survive a crash have 13, since they deal to fewer receivers.

| change | 24 µs per byte | 12 µs |
|---|---|---|
| None | 3, 4 | Not run |
| **The fix** | 9, 10 | 5, 8 |
| Also no wait for stragglers that are in a later attempt | 6, 10, 9 | 6, 8, 8 |
| That, and none for those that the previous manifest omitted | 12, 12, 11 | 9, 9, 4 |
| The fix, and a wait in only every fourth attempt for those that have missed two | 9, 10, 10, 11 | 7, 8, 5, 6 |

Each attempt waits about 2 s for the slow servers. Those that enter in time can also lead or deal, and then delay or fail it. The fourth row was not kept: it leaves that second cause, and one
omission would end the waits for an honest server with a long round trip for good.

## Measured again

With the [attempts for an outage](../attempts-in-an-outage.md) and the [control frames](../control-frames.md), no server waits for one that was late twice, and it stays a participant. The same 12 rounds
have 11, 12 and 9 commits at 24 µs per byte, and 11 and 7 at 12 µs. After a crash, the first seed has 12. `three_slow_receivers_of_10_cost_no_more_commits_than_their_crash` now passes, but
two of these five runs would not, so the issue stays open. Which change gains how much was not measured.
