# 500 servers on links that lose packets

All runs have 500 servers, 5,000 clients, 60 s rounds, 7 days of rows, 100 ms round trips, 1% loss and an MTU of 1,500.
The first two used 125 machines of 2 cores, and the others 100 of 3. Times are seconds from the deadline to the commit.

| build | faults | commits | verdict |
|---|---|---|---|
| 47fa6d3 | Churn | 16.6, 20.3, 44, then none | Stopped |
| db994f5 | 20% killed, back, then stalling | 15.9 to 18.0, then 30.7 and 31.6 on their return. The stalled round had none after 30 s. | Stopped |
| ece474c | Churn | 14.1 to 15.4 | 3,385 of 3,385 read, and every promise holds |
| ece474c | 20% killed and back, then 1% of pairs cut, then 20% stalling | 13.0 to 21.4, then none for four rounds, then 111 | Stopped, with `Latency` and `Recovery` broken |
| b5b6c67 | 1% of pairs cut from round 0, and 20% stalling from round 6 | 240, then none while the faults lasted | Stopped |

After the third run, all processes were restarted together, and the next four rounds committed after 15 to 16 s. That restart was
not recorded as a fault, so the longer history breaks `UniformTraffic` in its round.

## The first collapse

52 fetches of all rows per round scanned for 45 s. They blocked replies and forwarding, so holders lacked fetches, and each round
needed a correction. Preparing permutations took another 17 to 30 s of each round, and repair with cold caches 3 to 9 MB.
Long scans now use idle time, permutations come from a pool, and a [busy link](layers.md#what-went-wrong-on-the-way) adds no traffic.

## Pairs that cannot connect

The simulator had passed this case at 100 servers, with pairs that never connect. The real runs cut 1,250 established connections silently.

1. A dead connection is closed only after 60 to 70 s, and a tunnel follows a failed dial. Until then, nearly every receiver lacks
   some dealer, and pulls did not fill the gap. Two attempts failed in their first layer, after 15 and 18 s.
2. The third attempt is robust. It reached its last layer at the timeout of 120 s, with 24 to 38 s in the second stage alone.
   Every later attempt was robust too. Since b5b6c67, retries have 240 s, and every third attempt is ordinary.
3. With that change, the robust attempt committed, 240 s after its deadline. The servers of that run had started late, so the pool of
   preparations was empty. No batch succeeded beside the retries, and each attempt had to compute its own permutations.
4. The next two ordinary attempts failed in `powers` after 21 and 24 s, four minutes after the cut. The two servers whose logs were
   read lacked mostly the dealings of the 5 Mbit/s servers. The cause was not isolated. The next robust attempt timed out.

That network recovered by itself: it committed 138 s after the faults ended, and from the next round on after 16 to 18 s.

The cause was in the transport. A cut connection blocks its writer, and pulls served only records that had been written, so they could never fill the gap.
A stalled connection now continues on a *detour* through other servers. In the simulator, with 60 servers and 150 cut pairs, the commit went from 100 s to 11 s.

## Changes measured at this size

On f55480d, with one change at a time, and a few rounds each:

| variant | commit, s |
|---|---|
| Unchanged | 15.5 |
| 3% spare dealers | 0.2 to 0.5 more, with 5% fewer dealt bytes |
| No pulls | 15.0 to 15.3 |
| No lighter work for slow servers | 14.9 |
| Every attempt robust | 35 |
| The same, with a product check in every layer | 48 |
| 1% of the pairs cut | 19.9, 16.5 |
| The same, and 20% stalling | 33.5, 28.2 |

No ordinary variant gains a second. Counting a server whose process pauses as lagging took the stalled case from 17 s to 12 s in the simulator.

In the CPU profile of a machine, the kernel had 45%, of which context switches had 14%. Allocating and wiping memory had 13%. A server sent 82,000 packets
per round. The targets for CPU and packets therefore need fewer all-to-all exchanges, and not faster arithmetic. The [roofline](roofline.md) of this design is 16.6 MB on
the mean server, which already exceeds the target for the busiest one.

## Runs with steady repair and all faults

One workload has 15 rounds of churn, then 20% killed, their return two rounds later, and finally 1,250 cut pairs while 20% stop for 1.5 s of every 3.

| build | churn | 20% die | down | return | cut and stalling | verdict |
|---|---|---|---|---|---|---|
| 90bfb88, with a longer outage | 13.1 to 14.6 | 16.0 | 13.5 to 15.9 | 18.3, 16.7 | 28.1, 22.8 | Stopped with 15,164 of 15,493 read |
| A later build | 12.4 to 14.3 | | | | | Stopped after two machines were lost |
| 2d995f5, which lost one machine in round 11 | up to 14.3 | 17.8 | up to 18.9 | up to 15.3 | 31.5, 20.5 | Stopped with 14,006 of 14,008 read |

In the first run, nothing was read for four rounds after the return. Queried reports were decoded as the wrong type (a14cc7e), and returned servers
without the epoch's key counted as receivers of polls (a3791d2).

The last run's only violation is `NoLoss` for two long texts of one sender, which had queued about 19 cells from round 10 on. Its drain had only five rounds.
Reads dropped to 69 in one stalled round, from about 180.

## Polls without fetches

Seed 134 failed `ReadLatency` by one round. Five of its 13 servers had clocks 0.6 s behind, so the leader took the other eight reports.
Too few of those held fetches, and most manifests selected none. The leader now waits for enough holders.

## Costs against 0.1.0

| 500 servers, one run each | 0.1.0, without loss | ece474c, with 1% loss |
|---|---|---|
| MB per round, median and busiest established server | 9.7, 13.0 | 27.2, 29.5 |
| Of which repair, mean | 0.2 | 2.4 |
| CPU seconds per round, median server | 2.7 | 4.1 |
| Memory, MB | 66 | 107 |
| KB per client and round | 60 | 76 |
| Commit, median | 25.3, and up to 81 with 0.5% loss | 14.9 |
| Commit with 20% down | 77 to 81 | 13.3 to 15.2 |
| Rounds from queued to read, p99, without a backlog | 2 | 5 |

| 20 servers and 100 clients, median and range of three alternating runs | d43b960 | 4bf1757 |
|---|---|---|
| MB per round, busiest server | 3.12 (3.07 to 3.15) | 5.96 (5.81 to 6.05) |
| CPU ms per round, median server | 156 (149 to 160) | 164 (163 to 169) |
| KB per client and round | 50.2 | 65.9 |
| Commit, ms | 177 (175 to 181) | 172 (170 to 172) |
| Rounds from queued to read, median | 2 | 3 |

## Smaller runs

| build | run | result |
|---|---|---|
| 4bf1757 | 8 of 40 processes stopped for 350 ms of every 360, at 6 s rounds, twice | All 157 messages were delivered within 2 rounds. One commit took 7.3 s, and the median 0.7 s. |
| 4bf1757 | Simulated: 5 of 25 servers alter or omit every message | Read within 5 rounds |
| 4bf1757 | Simulated: 2 or 4 of 20 servers alter one step, for each step | Every promise holds. Reading took 6 rounds for `poll reply`, and 6 or 9 for `poll forward`. |

The ignored test `corrupting_any_step_keeps_the_promises` allows 5 rounds, so it failed on those two steps. It passed on a later build. See [read-latency.md](read-latency.md).
