# Dropbox repair

## Problem

A server answers polls on a window only if it holds all 5,625 rows: W = 202 MB at n = 500, k = 32, t = 100. With 10%
churn an hour, 0.83 servers join in each 60 s round. Computing one share of a Reed-Solomon codeword takes k others, and
up to t of the senders may lie. The ledger holds no row hashes. The budget is 3 MB per round on the busiest server.

**Roofline.** A newcomer must receive W. That is 0.83 W / 500 = 0.34 MB sent per server per round. The newcomer itself
is the busiest server, and its rate only trades against its time: 3 MB per round takes 67 rounds.

## Options

Only the last was built. The figures of the others are arithmetic.

| design | network bytes per newcomer | MB sent per server per round | drawback |
|---|---|---|---|
| The newcomer decodes | 32 W | 10.8 | 2,150 rounds at 3 MB, and a server lives for 600 |
| Partial sums along a chain of k servers | 32 W | 10.8 | Relieves only the newcomer. A mismatch does not name the liar |
| Each server decodes a slice for a batch of B newcomers | (1 + k / B) W: 1.64 W at B = 50 | 0.55 | Newcomers wait an hour for a batch, or follow a common schedule that is not newest first |
| Each server decodes a slice once and **keeps it** | (1 + 2k / n) W = 1.13 W | 0.38 | k / n = 6.4% more disk |

The data is public, so nothing forbids keeping it decoded. The cache is a batch without an end, and needs no
coordination. Rendezvous hashing assigns the rows, so a join and a departure each move 1 / n of them: the 2k / n above.
The first newcomer ever pays the full k, spread over all servers.

## Verification

A fingerprint is two inner products with a challenge that is drawn after the share has arrived. The fingerprints of a
row form a codeword, accepted when k + t of them agree, since k of those are honest. Fingerprints are per row and not
per batch. That and the inventory add 6 to 7% to a newcomer's download. In return a mismatch names the row and its
sender with no bisection, and a server that lacks one row of a batch still vouches for the others. Decoders verify their
sources in the same way; otherwise a lying source would get an honest decoder excluded.

## Rate

70 rows per round repairs a window in 80 rounds, so about 12% of the servers lack it; polls tolerate 40%. A fixed rate
would lose long histories: 27 GB at 2.5 MB per round takes 18 server lifetimes. So the rate rises to cover retention in
150 rounds, and the 3 MB budget holds only up to about two windows.

**Lower rates.** By Little's law, the members that lack a window are the join rate times W, divided by a newcomer's rate. At
10% churn an hour with a full window, 2.5 MB per round is therefore the price of 12% lacking it, and no schedule lowers one
without raising the other. With a partly filled window, that rate bought little. A newcomer now scales it by the fraction
of the members that lack the window, down to a quarter or to 80 rounds for the window, and sizes its batches to match. Alone at n = 500 with 210 rows, it
took 10.8 rounds instead of 3.0, and received 0.87 MB per round instead of 2.7. That is 1.24 times its data instead of 1.07,
with smaller batches and more rounds of the mesh's own traffic. In that run the second newcomer cost the network 2.9 times its
data instead of 1.07; the cause was not isolated.

Two versions also slowed down a full window, by the holders of the batch's rows and then by those of the window's oldest row.
Under churn at n = 60, both let the holders fall to 50 instead of 52. The second left the busiest server at 1.32 MB per round
instead of 1.34, so it spent margin for no gain. A full window is therefore always repaired at the full rate.

## Measurements

These predate the lower rates.

Seeded simulation over the real mesh, 6 s rounds, 20 to 50 ms one way, one seed, no bandwidth limit. Factors are
relative to the newcomer's data. "Received" is counted at the newcomer's sockets. "Network" is the repair payload of
all servers, without the mesh's framing and keep-alives.

| | n = 60, k = 4, 5,625 rows of 18 KB | n = 500, k = 32, 210 rows of 36 KB |
|---|---|---|
| first newcomer (empty caches): network, received | 4.76, 1.08 | 33.2, 1.07 |
| second newcomer: network, received | 1.06, 1.06 | 1.07, 1.07 |
| rounds, first and second newcomer | 85.6, 83.9 | 3.0, 2.9 |
| a fifth of the servers miss one row | 0.52 s | 0.58 s |

Four hours of 10% churn at n = 60 with a full window, at the sockets: a mean of 0.174 MB per server per round in the
last two hours, against a roofline of 0.169 (some newcomers leave before they finish). The busiest server in any 10
rounds moved 1.34 MB per round, and at least 52 servers held the window. At n = 500, 70 rows * 36 KB * 1.07 gives 2.7 MB
per round for the newcomer; churn at that size has not been run.

Store, on a 32-core AMD EPYC virtual machine that was running other jobs, five runs each:

| | 0.2 GB stored, load 7 | 5.4 GB stored, load 54 |
|---|---|---|
| open | 0.03 to 0.10 ms | 0.6 to 1.1 ms |
| write one row | 0.8 to 1.3 ms | 2.8 to 3.9 ms |
| read one window from the page cache | 42 to 60 ms | 76 to 96 ms |
| the same bytes without checksum and conversion | 25 to 30 ms | 49 to 53 ms |

## What failed

- **Backoff alone did not keep unavailable rows from blocking older ones.** With 200 newer rows below the quorum, their
  short first backoffs expired before the scan got past them, and 50 repairable rows were untouched after 4 rounds.
  Batches of retries now alternate with batches of first attempts.
- **A newcomer is also a new decoder, with an empty cache.** The other newcomers ask it for its rows at once, on top of
  its own repair: the busiest server moved 2.12 MB per round at n = 60. Charging the decoder's downloads to the same rate
  limit gave 1.34 MB, and lengthened a repair from 80 to 84 rounds.
- **Socket bytes of a short run at n = 500 measured the idle mesh.** The second newcomer seemed to cost 1.70 times its
  data, of which 1.07 was repair payload. The rest was the mesh's own traffic on 125,000 connections.
