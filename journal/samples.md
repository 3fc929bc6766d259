# Samples of older rows

## Problem

With 5,000 clients online, a standard mailbox read about 200 of a burst of 400 cells, and the rest expired. A pass reads one cell
of each column, the fullest column of 511 cells can have 72, and each row got about 17 passes. More passes are expensive: one over
every row costs each server 0.8 billion multiplications per round, whatever the lengths of the windows.

## Options

The shuffle spreads a burst evenly over its round's rows. A window of every 1,009th row therefore holds at most one or two of its
cells, and one scan of each row reads nearly all. That takes 1,009 passes, but a client has 5,040 within retention.

Costs are calculated, per server and round, at 6 bytes for each element of a long selector. A short window costs the same bytes at any length.

| design | MB for sweeps | passes over each row | MB read for sweeps | drawback |
|---|---|---|---|---|
| Before: sweeps of 200,000 rows, and of all in 1 of 17 | 0.24 | 17 | 330 | Loses half of the burst. |
| Sweeps of all rows in 1 pass of 84 | 1.05 | 72 | 3,200 | That load once collapsed a real run. |
| Sweeps of a common range of 1.65 million rows in 1 pass of 32 | 1.7 | 72 | 1,200 | They also delay 3% of new cells. |
| Long samples of all rows in 1 pass of 16 | 0.7 | 20 | 80, in 110,000 reads | Random reads |
| Three samples of different strides in the short window, and no sweeps | 0 | 13 | 1 | Only 10 ordinary passes fit. |
| **One sample of 860 rows in the short window, and all rows in 1 sweep of 11** | 0.26 | 20 | 430 | The last cells wait for full sweeps. |

The cheapest design would have weakened the deadline for reading. The slowest message of a real run took 23 rounds, and would have
waited for hours. Its samples would also span the whole dropbox, which silences every server that still repairs. The chosen sample
spans the newest fifth. The cheapest design becomes the best once a short window holds 13,000 rows.

## Results

From the real schedule in the model of `polling::tests`, with `--include-ignored`. The real run lost about 0.1% of its fetches.

| cells | rounds of arrival | lost fetches | runs | median rounds | cells that expire |
|---|---|---|---|---|---|
| 400 | 1 | 1% | 200 | 3,210 | None |
| 511 | 1 | 1% | 500 | 3,735 | None |
| 511 | 5 | 1% | 500 | 4,631 | One, in 2 runs |
| 511 | 5 | 0.1% | 500 | 3,418 | None |
| 511 | 20 | 1% | 200 | 4,198 | None |
| 511 | 1 | 20% | 20 | | 15 to 55 |
| 5,000 | 25 | 0.1% | 3 | | 708 to 751 |

The sample leaves the ordinary window 10,253 rows. That is 24.6 rounds of a real network, and 23.8 of the model, in which the slowest
of 200 bursts of 40 now takes 136 rounds instead of 26.

Consecutive residues would cover a burst's rows within 14 hours, so a client that was offline for that time would miss all of them.
The residue therefore steps by the golden ratio. Samples have no index pages, so after an overflow, pages precede the cells that they name.
