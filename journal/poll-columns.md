# Choosing the columns of polls

Columns are now public, because a sender can find its own cells and so learns the columns that their recipient must poll.
`window-schedule.md` has what replaced this design.

## Problem

A fetch has 6 polls, and the servers see their columns. An idle client draws them at random. A client with mail must be
indistinguishable from it, although cells of one row never share a column. At first the columns of a fetch also had to be
distinct, while two cells of different rows may share one. The figures for rejected options are calculated, for 256 columns.

| option | verdict |
|---|---|
| Poll the lowest cells, and the second of a colliding pair in the next round | Consecutive rounds share 0.20 columns under a backlog, against 0.14 when idle. About 100 rounds reveal a busy recipient. |
| Poll the second cell only when a dummy draws its column | No leak, but it waits 43 rounds on average, and blocks its conversation. The worst of 100 collisions waits over 200. |
| Every client repeats one column of its previous round | No leak for one collision, but a sixth of all polls is lost, and a second collision still waits. |
| Draw the idle schedule first, and rename its columns | No leak. A collision waits for the idle schedule's first repeat, a birthday problem. |
| **The same, with independent columns that may repeat within a fetch** | No leak. Cells of different rows never wait for each other. |

The client takes a batch of whole rows, and draws idle columns until their pattern of repeats can hold the batch. It then
renames the columns so that the batch fits. The pattern is an idle client's. The names are uniform because the shuffle
makes the batch's columns uniform. Cells of one row are taken in random order: sorted by position, low columns would
come first. A test compares column frequencies, and repeats at lags 1 to 24, under four loads.

A row with cells in at most a quarter of the columns is a batch by itself, so such rows are polled strictly in order.
A denser row alone would be a coupon collector's problem: 15 of 16 columns take 38 draws. Dense rows are therefore
joined into batches of 256 cells, within which the order of rows holds only roughly.

Near the end of a backlog, below 512 unplanned cells, only rows with over 13/16 of the columns are joined. Simulation seeds
210 and 1052 read a last message 9 and 11 rounds after its delivery: their batches needed nearly every column, and the polls
were dummies until the rare ones were drawn. In a model of the planner with 16 columns, over 1,500 backlogs each:

| rows x cells | joined: polls | last 6 cells take over 24 polls | separate: polls | the same |
|---|---|---|---|---|
| 3 x 8 | 34.4 | 11% | 31.7 | 0.0% |
| 3 x 11 | 52.2 | 30% | 53.0 | 0.3% |
| 2 x 13 | 47.5 | 33% | 49.7 | 7% |
| 2 x 15 | 60.3 | 49% | 76.6 | 48% |
| 6 x 11 | 94.5 | 43% | 105.2 | 0.5% |
| 32 x 8 | 302.3 | 61% | 339.8 | 0.0% |

The rule depends only on counts of cells, never on their columns. The wait within one nearly full row is inherent in
independent columns.

## Cost

Rounds to fetch a backlog (`cargo test -p qpost-client backlogs_drain -- --nocapture`), over 200 backlogs. The figures for
distinct columns are from the earlier code, over 1,000.

| columns | rows x cells per row | least possible | distinct: mean | p99 | independent: mean | p99 |
|---|---|---|---|---|---|---|
| 256 | 6 x 1 | 1 | 1.2 | 7 | 1.0 | 1 |
| 256 | 1 x 25 | 5 | 5.0 | 5 | 5.0 | 5 |
| 256 | 10 x 25 | 42 | 47.4 | 65 | 44.2 | 46 |
| 256 | 256 x 1 | 43 | 51.7 | 88 | 43.0 | 43 |
| 256 | 4 x 200 | 134 | | | 260.3 | 312 |
| 16 | 6 x 1 | 1 | 1.8 | 4 | 1.0 | 1 |
| 16 | 12 x 4 | 8 | 10.5 | 17 | 9.3 | 10 |
| 16 | 64 x 4 | 43 | 48.7 | 60 | 47.8 | 50 |
| 16 | 32 x 15 | 80 | | | 109.2 | 132 |

Larger batches did not help the dense case: 4 x 200 as one batch took 251 rounds, with a p99 of 393, because the batch
then needs every column.

Repeats have two costs. Six cells of one row take a second round in 6% of cases at 256 columns. And a malicious client can
add 6 batches to the servers' work with one column, where it needed 6 groups of columns before.

## Dummy rows

A dummy first polled any row that the entry committee reported as stored. A dishonest committee could overstate the
count: dummies would then fail and be retried, and real polls would not. Dummies now use the newest rows that the
mailbox's version confirms.

## The first fetch after an absence

Simulation seeds 157 and 1683 read a message one round too late. A restarted client had no recent status, so its first fetch
held only dummies. It then retried the fetches from before its crash, and lost one reply to a failed or delayed server. The
client now sends its committee `GetStatus` before that first fetch, which saves the round.

| rejected option | reason |
|---|---|
| Drop the retries from before the crash | Only real polls would repeat their columns later. |
| Retry with the outdated status | A real poll of an expired row would fail while dummies succeed. |
| Use the status in the response to `GetEpoch` | One server could understate the first row, with the same effect. |
