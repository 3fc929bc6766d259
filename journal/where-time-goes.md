# Where the time goes

These are two single runs of release 0.5.0 (aea1bdb4) on separate virtual machines, measured by a model. Each machine had AMD EPYC cores and five servers, and
shared its cores with its network tunnel. The hosts took about a quarter of a core from each. Times are seconds after a round's deadline.

## Method

Servers logged each phase's start and each wait, with the targets `attempt`, `pipelines` and `context` at `debug`. Every 250 ms, each machine sampled `schedstat` for its
servers' run time and run-queue time, its disk's busy time, and its interface's bytes. Those bytes divided by the link's rate are its busy time. The four
overlap, so what they leave is only a lower bound on the waiting. `qpost-lab --time-table` now makes such tables, and observes the waits.

## 500 servers and 5,000 clients

The servers ran on 100 machines of 3 cores, and the clients on 8 of 4 cores, for 145 core-hours. Links had 20 Mbit/s, or 5 for a tenth of the servers, 100 ms round trips, an
MTU of 1,500 and 1% loss.

```sh
qpost-lab workload --servers 500 --clients 5000 --rounds 18 --seed 5120 --absent-fraction 0 --recipient-cells 2 --churn-per-hour 0.1
qpost-lab run ... --prefill-days 7.5 --steady-repair --warmup-rounds 3 --cold-start
```

The **limit** is the time of the [roofline](roofline.md)'s least bytes at 20 Mbit/s, plus 50 ms for each hop and 0.4 s for the scan. The other columns are medians of seven healthy rounds.

| end of | limit | half | 90% | last | the last ones |
|---|---|---|---|---|---|
| Manifest | 0.1 | 2.1 | 2.2 | 2.7 | Showed no pattern. |
| Shuffle and delivery | 3.9 | 11.9 | 12.0 | 12.2 | Were whole machines, probably with slower processors. |
| **Commit** | **4.1** | **13.2** | 13.4 | 14.6 | Had slow links in 16 of 50 cases. |
| Publication of the rows | 4.4 | 13.9 | 14.5 | 16.6 | Had slow links in 47 of 50. |
| **Scan of the polls** | **5.8** | **27.3** | 28.7 | 31.1 | Were whole machines. Only 3 of 50 had slow links. |

The long tail is 1.2 s for the commit and 2.4 s for the scan. A client had its reply after about 32 s. Of 401 single cells, the median was read 3 rounds after it was queued, and the slowest 1% after 6.

| up to the 90% | computing | waiting for a core | link busy | disk busy | waiting for others, at least |
|---|---|---|---|---|---|
| Deadline to commit, fast links | 5% | 8% | 28% | 2% | **57%** |
| Deadline to commit, slow links | 4% | 5% | 33% | 1% | 57% |
| Commit to scan, fast links | 13% | 21% | 38% | 8% | 20% |
| Commit to scan, slow links | 8% | 8% | 54% | 6% | 24% |

| pipeline | the median server's waits, in seconds |
|---|---|
| Shuffle | `ready` 1.1, manifest 1.0, input 1.6, first stage 1.8, addresses 1.5, results 2.2, checks and openings 2.2, ledger 1.3 |
| Polls | Manifest 1.3, selectors 2.1, long selectors 2.7, products 2.4, checks 0.8 |

| per round | |
|---|---|
| Busiest established server, and the median one | **26.9** and 26.0 MB |
| Sent by the mean server | 24.1 MB: shuffle 6.9, repair 5.9, long selectors and products 4.3, other polls 3.8, relays 1.2 |
| CPU of the median and the busiest server | 4.0 and 5.3 s |
| Peak memory | 118 MB |
| Median and busiest client | 68 and 94 KB |

**Waiting dominates, so the coordination has to change.** Even a nearly empty layer lasts a second: almost every receiver needs the same dealings, and one lost packet costs a retransmission timeout.

### After the loss of 30%

During a shuffle, 150 fast servers lost power, silently and permanently. Everybody should then send and read within 6 rounds. **The network collapsed instead.**

| in the 14 rounds after it | |
|---|---|
| Commits | 2, which took 263 and 161 s. The first came 443 s after the deadline of the round of the loss. |
| Fetches whose polls were answered | 2,032 of about 35,000 |
| Messages read | 245. Of the run's 3,953, 2,685 were unread when it was stopped. |
| Links busy | Fast ones 18% to 37%, slow ones 60% to 79% |

The links had room. But all steps depended on the 50 slow servers, two attempts lacked a single server, and every failure made the next attempt larger:

| attempt | cells | seconds | result |
|---|---|---|---|
| First, with wide lanes | 5,000 | 6 | Failed, as intended |
| Second | 5,000 | 73 | 332 of 333 holders. It had left out 13 slow servers whose `ready` was late. |
| Third | 10,000 | 109 | 335 of 336 servers. A join had given 15 of them another ledger height. |
| Fourth, robust | 15,000 | 249 | Committed |

None of the last three found a usable preparation, which cost 130 s in all.

## 500 servers and 25,000 clients

The servers ran on 100 machines and the clients on 16, all of 4 cores, for 93 core-hours. Links had 50 Mbit/s and an MTU of 9,000. The commands differed in
`--clients 25000 --rounds 12 --seed 5121` and `--prefill-days 1`. **It collapsed without a fault**, and was stopped after eight rounds.

| round | cells | commit: half, 90%, last | addresses, results | selectors | fetches whose polls were answered | MB, median server |
|---|---|---|---|---|---|---|
| First | 13,212 | 23.7, 23.8, 24.7 | 2.5, 4.9 | 6 | 13,185, which is all | 108 |
| Next six | About 25,000 | 41 to 75, and up to 5 more | 2.5 to 21, 4.5 to 15 | 20 to 47 | 152 together | 86 to 190 |

Of the 3,160 messages of the workload's first three rounds, 7 were read. Up to a commit, servers computed for 16% to 32% of the time, and their links were busy for 40% to 49%.
Their machines were about half idle, and a server's peak memory was 704 MB. The one client machine that was sampled was saturated, which may have contributed.

Four commits reshared all seven mailbox partitions, because a few holders were late. That raised a dealer's bytes from 29 to 112 MB. Selectors then missed the scan's
time limit, and servers deferred over 90% of the fetches after they had dealt them.
