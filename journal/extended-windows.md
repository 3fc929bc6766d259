# Extended windows

A model did this work, and another reviewed it.

## Problem

In the [reference run](large-runs.md), one recipient read nothing for five rounds around the power loss. Its cells kept aging, and the backlog then needed more
scans than usual. One cell was still unread 20 rounds after the last send. Reading the code showed three more causes:

- An epoch with fewer key holders has a shorter selector, and omitted the *first* strides. With 995 of 1,000 holders, stride 11 followed the dense rows. With 450 of 500, strides 7 and 37 did.
- With five strided levels, the repeat of a missed pass replaced the first two.
- After an outage, the rows of every client lagged, so all asked for long fetches at once. The budget admits a calculated tenth of them in the large network.

## Decision

After five rounds without a successful fetch, the next eight successful ones spend the entries of all strided levels but the last two on dense rows. Those rows do not lag.
Short selectors omit every second level from the fifth last backward, and a repeat spares level 1. A header grew by one byte.

The table has the median and the slowest of 5,000 recipients, in rounds from the first cell. Each gets 2 cells in each of 10 rounds, and no reply in four of them. Without an outage the median is 12.

```sh
qpost-lab model-reading --servers 1000 --clients 50000 --key-holders 800 --cells 20 --round-cells 2 --outage-rounds 4 --trials 5000 --seed 1
```

| servers, key holders | before | after |
|---|---|---|
| 500, 500 | 15 and 30 | 15 and 22 |
| 500, 480 | 21 and 79 | 15 and 22 |
| 500, 450 | 21 and 222 | 15 and 51 |
| 1,000, 1,000 | 17 and 108 | 15 and 30 |
| 1,000, 995 | 22 and 104 | 15 and 30 |
| 1,000, 950 | 26 and 236 | 15 and 237 |
| 1,000, 800 | 24 and 169 | 15 and 30 |

Alone, the new order of omission shortens a burst of 100 from a median of 62 rounds to 34 with 995 holders, and from 63 to 33 with 800. The slowest of 101 rose from 100 to 231 with 995, since stride 37 is gone.
With the extension, it made no difference to the table's rows for those two epochs. The changed repeat was not measured alone.

## Price

Losses that have only just begun still allow an extension. With 20% of the fetches lost from the start of a burst on:

| burst | 500 servers: before | after | 1,000 servers: before | after |
|---|---|---|---|---|
| 100, median and mean rounds | 59 and 74 | 59 and 91 | 107 and 203 | 144 and 250 |
| 400, likewise | 498 and 588 | 542 and 712 | 978 and 1,436 | 984 and 1,460 |
| 5,000, expired cells in 24 bursts | 0 | 0 | 2 | 2 |

The model loses fetches independently. A real client uses two gateways after a loss, so a fifth of the gateways cause three in a row less often.

## What failed

| option | result |
|---|---|
| Six extended fetches | The slowest recipient took 240 rounds with 800 holders, against 30 with eight. |
| Ten | 186. Rows leave the extended span, and miss their scan at stride 11. |
| A trigger after four rounds | With 20% of the fetches lost, a burst of 400 took a median of 1,515 rounds instead of 498. A limit of one extended fetch in 16 did not prevent that. |
| After six | An outage of four rounds triggers it in only one phase: 127 rounds. |
| After five, with no charge for single losses | With 20% lost, 4 cells of 24 bursts of 5,000 expired in the large network, against 2 before. Each loss now uses up one extended fetch. |
| Always keeping the first stride | With 950 holders, stride 103 then follows stride 3, and the slowest recipient took 878 rounds. |
| Long windows for all, or a window that lags behind the newest row | Rejected on paper. The first makes a failure enlarge the work, and the second delays new mail. |

## What remains

With 950 of 1,000 key holders, a selector has only five strided levels, and its extended span is under 10 rounds. A cell that misses those scans and stride 11 waits for stride 103.
A third tile would remove that, for half as many selector bytes again. Outages of two rounds trigger no extension, and cost a row one scan.

## Reading on real processes afterwards

Commit 1d130e6d ran once on a shared machine with 32 cores, whose load average was 200 to 500.

| rounds, by `measure_floods.py` with rounds of 5 s | 4 flooders | 60 flooders |
|---|---|---|
| One cell while they flood, the slowest of 6 | 2.1 | 2.0 |
| One cell after an absence with an overflow | 1.7 | 1.8 |
| Two cells likewise, with the flooders blocked | 5.1 | 3.3 |

**The bursts of 100 gave no valid result.** With 80 servers, 2,000 clients and rounds of 40 s, 15 recipients had read 1,131 of 1,500 cells after 15 rounds. Other work
on the machine then stalled the commits twice, for 4 and for over 10 rounds, and the run was stopped with 1,441 read. The model's median is 26 rounds.
