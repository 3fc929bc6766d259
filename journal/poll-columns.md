# Choosing the columns of polls

## Problem

A fetch has 6 polls on distinct columns, and the servers see the columns. An idle client draws them uniformly and
independently in each round. A client with mail must be indistinguishable from it, although two of its cells may share a
column, and cells of one row never do. The figures for rejected options are calculated, for 256 columns.

| option | verdict |
|---|---|
| Poll the lowest cells, and the second of a colliding pair in the next round | Consecutive rounds share 0.20 columns under a backlog, against 0.14 when idle. About 100 rounds reveal a busy recipient. |
| Poll the second cell only when a dummy draws its column | No leak, but it waits 43 rounds on average, and blocks its conversation. The worst of 100 collisions waits over 200. |
| Every client repeats one column of its previous round | No leak for one collision, but a sixth of all polls is lost, and a second collision still waits. |
| **Draw the idle schedule first, and rename its columns** | No leak. A collision waits for the idle schedule's first repeat, a birthday problem. |

The client takes a batch of whole rows, and draws idle rounds until their pattern of repeats can hold the batch. It then
renames the columns so that the batch fits. The pattern is an idle client's. The names are uniform because the shuffle
makes the batch's columns uniform. Cells of one row are taken in random order: sorted by position, low columns would
come first. A test compares column frequencies, and overlaps at lags 1 to 4, under four loads.

## Cost

Rounds to fetch one batch, over 1,000 batches
(`cargo test -p qpost-client backlogs_drain -- --nocapture`):

| columns | rows x cells per row | least possible | mean | p99 |
|---|---|---|---|---|
| 256 | 6 x 1 | 1 | 1.2 | 7 |
| 256 | 1 x 25 | 5 | 5.0 | 5 |
| 256 | 10 x 25 | 42 | 47.4 | 65 |
| 256 | 256 x 1 | 43 | 51.7 | 88 |
| 16 | 6 x 1 | 1 | 1.8 | 4 |
| 16 | 12 x 4 | 8 | 10.5 | 17 |
| 16 | 64 x 4 | 43 | 48.7 | 60 |

New mail waits until the current batch ends, and within a batch of up to 256 cells the order of rows holds only roughly.
Most of this cost comes from the rule that a fetch's columns are distinct. If a fetch could repeat a column, cells of
different rows could be polled strictly in order, 6 per round.

## Dummy rows

A dummy first polled any row that the entry committee reported as stored. A dishonest committee could overstate the
count: dummies would then fail and be retried, and real polls would not. Dummies now use the newest rows that the
mailbox's version confirms.
