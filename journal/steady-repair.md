# The cost of steady repair

## Problem

At 500 servers with 7 days of 5,000 clients, a server stores W = 3.14 GB, and 1 / 600 of the servers is replaced per round. The plan predicted
5.7 MB per server and round. No run had been long enough to check that, and a newcomer with cold caches had moved 115 MB a round.

## Roofline

A departing server takes its shares with it, so the mean server must upload h W / 600 per round, where h is the fraction of the members that
holds a row. A fetch needs 342 of the 400 servers that remain with 20% down, so h is at least 0.855.

| calculated, with 31 bits per element | MB per round |
|---|---|
| The mean server, at h = 0.855, where half of all 20% outages stop long fetches | 4.3 |
| The same if a newcomer takes an hour, newest rows first | 4.8 |
| That newcomer | 51 |

The plan had omitted the decoders' turnover. Each join moves 1 / n of the chunks, at k shares each. So does each departure, unless the previous
decoder still has the chunk. That is about 1.5 k / n, or 22% of W per newcomer. The busiest server also uploads far more than the mean.

## Changes

A model of the requests at full size ran 1,500 rounds with one seed, and with a tenth of the servers light. It counts chunks, and runs no qpost
code. The busiest server is that of each 15 rounds among the last 600, averaged. Each row adds to the previous ones.

| change | mean, MB | busiest established | members with all rows |
|---|---|---|---|
| Before | 6.40 | 10.24 | 90.8% |
| A newcomer takes 57 rounds instead of 51 | 6.36 | 10.34 | 90.0% |
| 31-bit shares, and fingerprints from 183 servers instead of 216 | 6.13 | 9.99 | 90.0% |
| A newcomer fills its cache during its repair, instead of in 210 rounds | 6.09 | 8.73 | 89.6% |
| Decoders download from the holders that have uploaded least | 6.09 | 7.32 | 89.6% |
| The last change without the one before it | 6.13 | 8.56 | 90.0% |

A newcomer's download falls from a calculated 73 to 63 MB a round. Its batch is now requested at the rate of its link, where 256 senders used to
queue 14 MB at once. The effect of that on its polls was not measured.

The real code at 60 simulated servers, in hours 3 and 4 of `measure_churn_at_60_servers`, one seed: the mean fell from 0.206 to 0.199 MB, and the
busiest established server from 0.262 to 0.225. The minimum rates apply at that size, so only the second and the fourth change act.

| `measure_responder_time`, three alternating runs at a load of 110 | before | after |
|---|---|---|
| A fingerprint as one matrix product, µs | 23.1, 18.6, 22.3 | 22.5, 16.9, 17.4 |
| The same with the segment kept open | 25.1, 25.7, 24.3 | 16.5, 12.1, 17.9 |
| A repaired share from a cache that is read by lane, µs | 1,113, 1,146, 1,129 | 691, 655, 688 |

The last two rows were timed with `qpost`'s clearing allocator.
A server computes about 17,000 fingerprints and 105 shares per round, so repair still takes about 0.35 s of CPU and reads 1.3 GB.

## The lab's steady state

`--steady-repair` gave the [reference run](large-runs.md) only 4.0 MB of the planned 6.3, for three reasons. Newcomers finished during the warm-up, in which no server joins. Its 7 days of rows were
9% below the storage budget. And each slow link among the 47 newcomers took the place of a fast one, although steady churn has 40 fast newcomers and 16 slow ones.

Founders now get the ages of steady churn, and each machine derives its newcomers from its link rate and the warm-up. With 100 server processes, a day of rows of 600 clients and 9 rounds of warm-up,
repair took 0.61 MB instead of 0.55, in one run each. The plan's formula gives 0.58 for that store.

**The next reference run found a threshold that only a full dropbox crosses.** An owner served its slots only if its link carried a quarter of the download rate. That is 303 chunks per round
with 7 days of rows, and 325 with 7.5, while 5 Mbit/s carry 313. The slow servers therefore refused their slots, and a tenth of the chunks was in no spare decoder's cache. Prefilled newcomers got
about 35 MB per round instead of 68, and almost none finished. The mean server sent 5.3 MB of repair, of which about 1.7 went to decoders. The threshold is now a fifth. **No run at that size has followed.**

## Not built

| option | calculated gain | why not |
|---|---|---|
| Skip rows that expire before a newcomer reaches them | 0.3% | Newest first already does. |
| Repair old rows only up to the reply quorum | 0.5 MB | With 20% down, 358 servers hold every row, with a deviation of 6, and 342 are needed. |
| k = 120 for rows older than a day | 1.6 MB | Only narrow fetches could read them, at 6 times the selectors, and they would correct 81 wrong shares instead of t. |
| One cyclic order of rows for all newcomers | 95% of the disk reads | A decoder would send 45 shares of a chunk at once, so uploads become uneven. |

[Decoder slots](decoder-slots.md) followed these changes. The floor follows from publishing every cell and keeping it for 7 days.

## The lab's prefill

This describes commit e3cc622f.

### Runs on processes

`run` starts one process per server, and spreads the clients over one process per core. It warms up until every node takes part,
replays the workload, and then drains until every message is read or accounted for. `--dir` gets the nodes' directories and logs,
whose filter is `RUST_LOG`. The clients share one hard-linked directory, and those of a process share its index.

`qpost-lab summarize RECORD...` prints one line per round, also during a run and for any subset of its machines: commits, answered
fetches, their times after the deadline, resources and the causes of aborts. `--waits` adds the steps in which each leader waited.

`--prefill-days` starts with up to 7 days of rows in the dropbox, which belong to no mailbox. `--steady-repair` also starts 9.5%
of the servers in the middle of their first repair, as 10% churn an hour would. The decoders' caches lack 1.2% of the rows, which stands in for
the servers that left just before the run.
