# Decoder slots, batch fingerprints and balance

A model did this work, and another reviewed it.

## Problem

Repair was the largest item of `qpost plan`, 6.7 MB per server and round at 500 servers. The newcomers' own shares are 5.3 MB of that, and cannot
shrink without [a shorter retention or fewer holders](steady-repair.md#roofline). The rest was decoding after joins and departures. The plan also omitted most of the requests and
fingerprints, which are a calculated 7% of the shares. The busiest established server had measured 1.39 times the planned mean.

A departed server's decoded chunks are lost, and restoring each takes k shares. So k / n of the store per departure, 0.8 MB, is the floor of decoding.

## Changes

| change | calculated gain at 500 servers |
|---|---|
| **Slots on the ledger.** A join moves no chunk, and takes those of the next departure. | 0.25 MB on the mean server |
| Slots are equal, where hashing gave 117 ± 11 chunks. A newcomer serves its own after 10 rounds instead of 41. | About 0.6 MB on the busiest |
| Servers with 5 Mbit/s serve their slots. | 0.5 MB on the others, and 5 MB more on each of them |
| **One fingerprint per batch**, and run-length encoded lists | 0.3 MB on the mean server |
| Decoders download from the holders with the least **total** upload, and not the least repair. | Up to 1 MB of the spread |
| Two decodings at a time instead of four, and one copy less | 16 MB of memory at most, instead of about 60 |

**Slots alone would have gained nothing.** With 45 newcomers, each chunk is requested every 1.2 rounds. Spare decoders would decode nearly all chunks of
a departed server before its successor has them. So a requester postpones such a chunk. That only reorders its repair, since the last batch never waits.

A slow newcomer now also downloads its cache, which takes it 14% longer. A fast one takes 55 rounds instead of 57, so about as many servers hold all rows.

A liar about its upload can shed its own part of the stored shares, which adds at most a quarter to the others' parts. Or it attracts the first
requests, and later passes ignore its claim. No claim affects the slots.

## Measurements

The changes were measured together, in one run of each version. None was run at 500 servers, and so neither was a slow newcomer that fills a whole cache.

| `measure_churn_at_60_servers`, hours 3 and 4, MB per round | before | after |
|---|---|---|
| Mean server. The newcomers' own shares are a calculated 0.166. | 0.199 | 0.185 |
| Busiest established server | 0.225 | 0.192 |
| Fewest servers with all rows | 57 | 57 |

The next runs had 100 server processes and 1,000 clients on loopback, 12 rounds of 30 s, two replacements, and 1.2 days of rows under steady repair. A tenth of the servers
was paced to a quarter of the rate. Both have graded shares. They were stopped after one round of draining, so neither passed the checker.

| MB sent per round | before | after |
|---|---|---|
| Mean server, and its repair | 14.98, 1.30 | 14.85, 1.14 |
| Mean fast established server, and its repair | 16.86, 1.51 | 16.52, 1.16 |
| Mean slow server | 2.01 | 3.07 |
| Busiest established server | 17.73 | 17.21 |
| The same relative to the mean server | 1.18 | 1.16 |

Repair is only 8% of these runs, against 30% at the reference size, so it has little with which to even out the rest.

| one newcomer, 30 servers of which 6 are faulty: rounds, and bytes relative to its data | before | after |
|---|---|---|
| They send no shares | 6.3, 1.94 | 5.3, 1.82 |
| They send wrong shares | 5.1, 1.83 | 4.3, 1.75 |

| `measure_responder_time`, three alternating runs, µs per chunk | before | after |
|---|---|---|
| A fingerprint, with its read | 16.1, 17.0, 16.5 | 14.8, 9.5, 9.3 |
| A repaired share | 729, 595, 616 | 855, 603, 594 |

That takes a calculated 0.12 s off repair's 0.35 s per round. A server still reads 1.3 GB.

## What failed

- **Charging the download rate after a batch**, to leave out its postponed chunks, slowed a newcomer by 30%. The rate limiter earns no credit while a batch is
  under way. The charge comes first again, and postponed chunks are refunded.
- **A weight for each row of the batch** kept the vector-matrix product, at 17.9 µs. A weight for each span and each position makes two dot products.

## Not built

| option | why not |
|---|---|
| An even assignment without ledger state | Minimal movement needs the order of the departures. |
| Taking slots from absent members | Sleepers would lose their caches, and each chunk would be decoded twice. |
| Assigning replies by upload | Whole rows need nearly every holder. |
| Fingerprints that holders compute in advance, under secret-shared challenges | One read would serve 64 newcomers, but it needs a joint challenge for each, 272 holders instead of 172, and more multiplications. |

## The plan

The busiest server was the mean plus 12%. The plan now divides dealings among the fast servers, and replies among the fast established ones, and adds 5%.
That margin, the ledger's bytes and the connections' are **fitted** to the second run above, so agreement with it validates nothing. The 1.2 decodings per
departure are an estimate: the 60 simulated servers, which are replaced at once, need about 1.1. Before the fit, the plan's mean was 4% below that run's. Half of the gap
was replies, of which servers sent 12% more than planned. Lost packets were not part of it.
