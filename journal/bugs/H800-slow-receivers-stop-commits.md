# H800: servers with slow downlinks stop the commits

**Open. Found** by a model that tested the polls on shaped links, on processes. With uplinks of 8 Mbit/s, rounds of 5 s, and downlinks of 500 kbit/s at 3 of 10 servers, nothing
committed for at least 10 rounds in 7 of 10 runs, and in 1 of 3 on release 0.4.0. Killing those servers passed 3 of 3.

**Cause**, by that model's reading of the logs. The slow servers miss the `Ready` messages, fail with `BelowQuorum` at the end of the round, and announce the retry. They are t + 1, so
`wait_for_peer_attempt` makes the others leave their running shuffle.

**Not tried.** A server could stay in an attempt while a quorum of its participants has not left it.

**Test.** `three_slow_receivers_of_10_cost_no_more_commits_than_their_crash` is expected to fail. The simulation has no separate downlink, so it charges 24 µs per received byte. With
60 mailboxes, 12 rounds then have 3 or 4 commits, and 13 after a crash (two seeds). With 36 mailboxes they have 11 to 13. Nobody has checked that the cause is the same there.
