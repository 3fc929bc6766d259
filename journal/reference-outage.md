# The reference network with slack, slices and a budget

## Question

Sixty simulated servers survive the loss of 30% with these changes. Do 500 real ones, on real TCP, and what do their healthy rounds wait for now? One machine cannot tell: the
[collapse](where-time-goes.md#after-the-loss-of-30) came from 50 slow links, 16 spare servers and lost packets, and slices have never run at that size. The layout is that of the first table, with fewer rounds.

## The run

A model ran this once, on 6fc0df8b with the later fix of the requests for graded pieces. It was a release build without link-time optimization and with 16 code generation units, and took 125 core-hours.
[performance.md](../docs/performance.md) has the commands. Rounds 0 to 2 were healthy. 150 fast servers were cut off and killed 4.4 s after the deadline of round 3, for good. Mail was sent until round 10, and the run ended after round 18.

**Later commits are not measured at this size:** the wait for all entries came back, fetches got a floor in the budget, the pacing of replies got a bound, and the budget's review led to four fixes.

| measure | 0.5.0 | this run | target |
|---|---|---|---|
| First commit after the deadline of the round of the loss | 443 s | **29.4 s** | 45 |
| Later commits | 161 s, and then none | 24 to 62 s, without a failed attempt. Five of 15 took over 30. | 30 |
| Rounds without answered polls | Nearly all | 3, and then a quarter were answered | 2 |
| Rounds until everybody had sent | Not reached | 2 | 6 |
| Rounds until new mail was read: median, slowest | Not reached | 5, **9**. Seven of 291 recipients took over 6. | 6 |
| Messages read | 1,268 of 3,953 | 2,521 of 2,523 | All |
| Healthy commit | 13.2 s | 12.8 s | 10 |
| Healthy reply, after the deadline | About 32 s | 29.7 s | 20 |
| Busiest established server, healthy | 26.9 MB | 24.6 MB | 23 |
| CPU of the median server, healthy | 4.0 s | 6.7 s | 3.8 |
| Median client, healthy | 68 KB | 80 KB | 72 |

**It fails the checker**, for those seven recipients and for two messages that were delivered in round 10 and unread when the run ended eight rounds later. No message was wrong, repeated or out of order.

The healthy figures cover three rounds, and those of 0.5.0 seven. These three had no batch of preparations and one round with long selectors, so **the fewer bytes are no evidence of a gain**. They also follow the clients' start more closely. The processor time
can come from the build, the machines or the code, and was not isolated. The first epoch has [more lanes](bugs/T1040-lanes-of-the-linking-test.md) than later ones, in both runs.

## Healthy rounds

The lab's limit counts the mean server's shares and no arithmetic, so it is below that of the first table.

| phase ends | limit | half | 90% | last | tail | 90% in the worst round | servers | rounds |
|---|---|---|---|---|---|---|---|---|
| Attempt entered | 0.00 | 0.01 | 0.03 | 0.26 | 0.22 | 0.04 | 500 | 3 |
| Manifest | 0.10 | 2.2 | 2.4 | 2.6 | 0.17 | 2.5 | 500 | 3 |
| Shuffle and delivery | 2.6 | 11.5 | 11.6 | 11.8 | 0.25 | 11.8 | 494 | 3 |
| Shares fsynced | 2.6 | 11.5 | 11.6 | 11.8 | 0.25 | 11.8 | 494 | 3 |
| Commit | 2.8 | 12.8 | 12.9 | 13.8 | 0.74 | 13.3 | 500 | 3 |
| Rows published | 3.2 | 13.6 | 14.7 | 15.9 | 1.4 | 14.8 | 494 | 3 |
| Polls' manifest | 3.3 | 15.2 | 15.4 | 16.8 | 1.4 | 15.5 | 500 | 3 |
| Polls scanned | 4.4 | 24.4 | 26.3 | 30.5 | 4.1 | 35.9 | 439 | 3 |
| Replies sent | 5.3 | 33.9 | 35.3 | 46.7 | 6.8 | 41.7 | 498 | 3 |

| interval | links | computing | waiting for a core | uplink busy | downlink busy | disk busy | idle | waiting for messages |
|---|---|---|---|---|---|---|---|---|
| Until 90% had committed | Fast | 10% | 19% | 28% | 27% | 1% | 29% | 90% |
| Until 90% had committed | Slow | 8% | 16% | 28% | 33% | 0% | 33% | 90% |
| From the commit until 90% had scanned | Fast | 26% | 32% | 25% | 25% | 2% | 11% | 45% |
| From the commit until 90% had scanned | Slow | 19% | 12% | 44% | 46% | 2% | 5% | 55% |
| Whole periods of rounds with a commit | Fast | 12% | 14% | 17% | 17% | 2% | 42% | - |
| Whole periods of rounds with a commit | Slow | 8% | 7% | 32% | 33% | 1% | 21% | - |

| wait | rounds | median server | 90% | median server without a commit | late servers | with slow links |
|---|---|---|---|---|---|---|
| Round `ready` | 3 | 0.27 | 0.43 | - | 0.0 | - |
| Round `manifest` | 3 | 1.6 | 1.8 | - | 0.0 | - |
| Round `input` | 3 | 1.3 | 1.4 | - | 0.0 | - |
| Round `degree_check` | 3 | 0.87 | 1.1 | - | 0.0 | - |
| Round `cell_ids` | 3 | 0.04 | 0.06 | - | - | - |
| Round `first_stage` | 3 | 1.8 | 1.9 | - | 2.0 | 0% |
| Round `validation` | 3 | 0.15 | 0.18 | - | 0.0 | - |
| Round `addresses` | 3 | 1.2 | 1.3 | - | 1.3 | 0% |
| Round `results` | 3 | 2.2 | 2.3 | - | 0.0 | - |
| Round `product_check` | 3 | 1.1 | 1.2 | - | 2.3 | 0% |
| Round `product_errors` | 3 | 0.13 | 0.16 | - | 0.0 | - |
| The ledger | 3 | 1.3 | 1.5 | - | - | - |
| The rows | 3 | 0.83 | 1.4 | - | - | - |
| Poll `ready` | 3 | 0.29 | 0.42 | - | 0.0 | - |
| Poll `manifest` | 3 | 1.4 | 1.5 | - | 0.0 | - |
| Poll `broadcast` | 3 | 0.01 | 0.33 | - | - | - |
| Poll `poll_selectors` | 3 | 2.0 | 2.1 | - | 2.3 | 0% |
| Poll `degree_check` | 3 | 0.36 | 0.46 | - | 0.0 | - |
| Poll `poll_products` | 3 | 1.3 | 1.4 | - | 4.3 | 15% |
| Poll `poll_long_selectors` | 1 | 2.0 | 2.1 | - | 2.0 | 0% |
| Poll `poll_value_check` | 3 | 0.14 | 0.17 | - | 0.0 | - |
| Poll `poll_endorsement` | 3 | 0.36 | 0.41 | - | 0.0 | - |
| Preparation `ready` | 3 | 90.0 | 90.0 | - | - | - |

| phase | late | fault | slow link | slow machine | more work | none, so it waited for others |
|---|---|---|---|---|---|---|
| Attempt entered | 141 | 28% (11%) | 45% (31%) | 5% (9%) | 1% (7%) | 21% (42%) |
| Manifest | 147 | 16% (11%) | 14% (7%) | 8% (12%) | 0% (1%) | 62% (69%) |
| Shuffle and delivery | 143 | 13% (11%) | 24% (7%) | 45% (17%) | 0% (0%) | 17% (64%) |
| Shares fsynced | 144 | 15% (11%) | 15% (7%) | 61% (22%) | 0% (0%) | 9% (59%) |
| Commit | 150 | 13% (11%) | 11% (7%) | 20% (18%) | 0% (1%) | 56% (63%) |
| Rows published | 147 | 31% (11%) | 69% (7%) | 0% (22%) | 0% (0%) | 0% (59%) |
| Polls' manifest | 149 | 21% (11%) | 25% (7%) | 21% (27%) | 0% (0%) | 32% (54%) |
| Polls scanned | 130 | 0% (0%) | 0% (7%) | 98% (16%) | 0% (0%) | 2% (77%) |
| Replies sent | 147 | 17% (11%) | 32% (7%) | 46% (27%) | 0% (2%) | 5% (53%) |

A fetch's cells arrived after a median of 29.7 s, and the slowest 1% after 42.5.

**Servers still wait for messages during 90% of the time to the commit**, while their links are 28% busy. The manifest still ends after 2.2 s: `ready` fell from 1.1 to 0.3 s, and the wait for the manifest rose from 1.0 to 1.6. The five layers take 7.6 s for 2.4 s of transfers,
and the ledger 1.3. Trailers, which gain 0.6 s with 200 simulated servers, show no gain here. Servers also wait for a core twice as long as they compute, on machines that give five of them three cores.

## Rounds 3 to 10, with 30% down

| phase ends | limit | half | 90% | last | tail | 90% in the worst round | servers | rounds |
|---|---|---|---|---|---|---|---|---|
| Attempt entered | 0.00 | 0.01 | 0.02 | 3.2 | 0.60 | 2.6 | 352 | 8 |
| Manifest | 0.10 | 4.9 | 5.0 | 5.8 | 0.44 | 13.8 | 352 | 8 |
| Shuffle and delivery | 2.7 | 27.4 | 27.4 | 27.5 | 0.18 | 59.2 | 350 | 8 |
| Shares fsynced | 2.7 | 27.4 | 27.5 | 27.6 | 0.29 | 59.3 | 350 | 8 |
| Commit | 2.9 | 29.5 | 29.6 | 33.5 | 0.78 | 62.4 | 352 | 8 |
| Rows published | 3.3 | 30.9 | 33.9 | 36.1 | 1.6 | 54.0 | 351 | 8 |
| Polls' manifest | 3.4 | 32.2 | 32.4 | 34.4 | 2.1 | 43.0 | 352 | 8 |
| Polls scanned | 4.2 | 72.0 | 83.5 | 110.8 | 20.9 | 110.9 | 340 | 6 |
| Replies sent | 5.0 | 101.1 | 115.4 | 119.9 | 4.5 | 119.6 | 343 | 6 |

| interval | links | computing | waiting for a core | uplink busy | downlink busy | disk busy | idle | waiting for messages |
|---|---|---|---|---|---|---|---|---|
| Until 90% had committed | Fast | 17% | 50% | 43% | 43% | 1% | 14% | 94% |
| Until 90% had committed | Slow | 16% | 31% | 53% | 52% | 1% | 11% | 94% |
| From the commit until 90% had scanned | Fast | 25% | 76% | 38% | 37% | 1% | 2% | 48% |
| From the commit until 90% had scanned | Slow | 23% | 50% | 53% | 80% | 1% | 0% | 65% |
| Whole periods of rounds with a commit | Fast | 19% | 53% | 37% | 37% | 1% | 13% | - |
| Whole periods of rounds with a commit | Slow | 17% | 34% | 55% | 63% | 1% | 7% | - |

| phase | late | fault | slow link | slow machine | more work | none, so it waited for others |
|---|---|---|---|---|---|---|
| Attempt entered | 287 | 28% (13%) | 17% (19%) | 16% (12%) | 11% (17%) | 28% (39%) |
| Manifest | 292 | 28% (18%) | 29% (9%) | 8% (13%) | 2% (3%) | 33% (58%) |
| Shuffle and delivery | 277 | 22% (13%) | 14% (10%) | 36% (18%) | 0% (0%) | 28% (59%) |
| Shares fsynced | 276 | 21% (13%) | 11% (20%) | 57% (23%) | 3% (8%) | 8% (35%) |
| Commit | 276 | 16% (14%) | 17% (25%) | 28% (11%) | 7% (7%) | 32% (43%) |
| Rows published | 279 | 27% (13%) | 51% (10%) | 14% (20%) | 0% (0%) | 8% (56%) |
| Polls' manifest | 274 | 28% (13%) | 20% (10%) | 13% (21%) | 0% (2%) | 39% (54%) |
| Polls scanned | 202 | 8% (12%) | 10% (10%) | 66% (13%) | 0% (0%) | 16% (66%) |
| Replies sent | 169 | 30% (13%) | 64% (10%) | 4% (24%) | 0% (0%) | 2% (53%) |

| round | attempts: shuffle, polls | participants | commit: half, 90%, last | fetches answered | median reply | messages read | link busy: fast, slow |
|---|---|---|---|---|---|---|---|
| -3 | 1, 1 | 500 | 16.0, 16.3, 17.0 | 4406 of 4997 | 27.9 | 0 | 31%, 66% |
| -2 | 1, 1 | 500 | 17.5, 17.7, 18.5 | 4470 of 5083 | 54.3 | 0 | 32%, 55% |
| -1 | 1, 1 | 500 | 14.2, 14.4, 19.3 | 4464 of 5053 | 37.9 | 0 | 25%, 48% |
| 0 | 1, 1 | 500 | 12.5, 12.8, 13.8 | 2698 of 2703 | 29.7 | 0 | 20%, 38% |
| 1 | 1, 1 | 500 | 12.8, 12.9, 13.6 | 2530 of 2531 | 30.0 | 0 | 20%, 41% |
| 2 | 1, 1 | 499 | 13.1, 13.3, 13.9 | 2096 of 2495 | 29.7 | 78 | 22%, 37% |
| 3 | 2, 2 | 351 | 29.4, 29.5, 29.5 | 0 of 2029 | - | 220 | 28%, 45% |
| 4 | 1, 2 | 350 | 29.5, 29.6, 30.4 | 0 of 6486 | - | 18 | 29%, 56% |
| 5 | 1, 2 | 352 | 25.7, 25.8, 33.5 | 2 of 5967 | 110.6 | 0 | 45%, 52% |
| 6 | 1, 1 | 352 | 28.6, 28.7, 28.9 | 1233 of 4954 | 80.9 | 0 | 44%, 73% |
| 7 | 1, 1 | 352 | 41.4, 41.5, 42.0 | 2896 of 4858 | 97.3 | 0 | 38%, 69% |
| 8 | 1, 1 | 351 | 62.1, 62.4, 64.7 | 3147 of 5352 | 97.3 | 162 | 39%, 78% |
| 9 | 1, 1 | 352 | 37.8, 38.0, 39.8 | 3252 of 3704 | 102.4 | 569 | 42%, 77% |
| 10 | 1, 1 | 351 | 35.9, 36.2, 37.3 | 2590 of 2620 | 86.0 | 305 | 46%, 77% |
| 11 | 1, 1 | 352 | 28.8, 28.9, 29.7 | 2928 of 2928 | 80.9 | 194 | 39%, 66% |
| 12 | 1, 1 | 352 | 24.7, 24.7, 25.7 | 2597 of 2597 | 74.8 | 219 | 37%, 66% |
| 13 | 1, 1 | 352 | 26.0, 26.1, 26.6 | 2598 of 2598 | 71.7 | 291 | 35%, 55% |
| 14 | 1, 2 | 352 | 24.4, 24.5, 25.0 | 2536 of 2537 | 81.9 | 266 | 41%, 55% |
| 15 | 1, 1 | 352 | 25.0, 25.2, 25.9 | 2623 of 2630 | 81.9 | 153 | 38%, 70% |
| 16 | 1, 1 | 352 | 26.7, 26.7, 27.2 | 2798 of 2798 | 79.9 | 24 | 37%, 63% |
| 17 | 1, 1 | 352 | 25.2, 25.2, 25.5 | 2448 of 2685 | 78.8 | 13 | 41%, 64% |
| 18 | 1, 0 | 352 | 30.6, 30.7, 31.0 | 0 of 2672 | - | 5 | 47%, 69% |

The run ended before the fetches of the last round could be answered.

## What stands in the way

| rounds | observation | inferred cause | next step |
|---|---|---|---|
| 3, 4 | Poll attempts lack ready servers. | Fetches of the old epoch need 350 of its key holders, and the 351 running servers included newcomers. | Start the survivors' epoch without a commit. |
| 5 | Two poll attempts, and 2 of 5,967 fetches answered. A server logged too few endorsers with the rows, and dropped 2,706 expiring fetches. | Repetitions more than doubled the fetches, and narrower batches multiply the scan of each. The budget admitted them, since a processor counts as unlimited until a scan was slow. | [Syndrome replies](syndrome-replies.md), and a benchmark of the scan at start-up |
| 6 to 10 | Servers wait for a core for 76% of the scan, which overlaps the next shuffle. Commits rise to 62 s. | The same work, on 0.6 cores per server | The same |
| From 11 | Nearly all fetches are answered, but only after about 80 s. | Scans end after 50 s or more, and slow gateways' downlinks are 80% busy. | Syndrome replies, and fewer fetches for slow gateways |

## A lead: busy processors

`mail_is_read_after_a_power_loss_of_a_fifth_of_60_busy_servers` failed without the wait for all entries, which is why that came back. On the code before that, two switches also made it pass. A server sent neither trailers nor pulls while a third of
its sockets were queued. The second commit after the loss then took 3.8 s instead of 18.5, and 7.2 instead of 15.6 after a crash of 30%. Without trailers alone, both tests collapsed. That is one seed each, and the switches are neither reviewed nor in the code.

## Sixty simulated servers on b1b7da68

With the wait for all entries, the floor and the bounded pacing, all 240 clients sent and read within 6 rounds on ten of ten seeds after a loss of 30%. After one of 25% they did on nine of ten. With seed 1, one client did not read in time, for an unknown reason.
