# Against Clarion

## Problem

[Clarion](https://github.com/SabaEskandarian/Clarion) also shuffles secret-shared messages, among a few servers. It shows
what qpost pays for spreading the work over 500 volunteers.

## Method

Clarion `370b5230310712b677617eca4c58d0a438d43e2d` shuffled 5,000 messages of 4,096 bytes over loopback. It was built with
Go 1.26.3, `x/crypto` 0.4.0 and `x/sys` 0.3.0. The only changes were byte counters, CPU readings and a loopback listener.

- A party count includes the auxiliary server, which deals the preprocessing: 3 parties are 2 shufflers, and 8 are 7.
- `messaging` mode authenticates only the first 16 bytes of a message. `standard` mode authenticates all of it.
- Each configuration ran three times. A run is the mean of 5 batches.
- Bytes are payload, without TLS framing, and were equal in every run. They include the shares that the first server
  forwards, but not the clients' uploads to it, because it generates the clients' messages itself.

qpost's figures are those of `5264451b0f53beb67c279d0ce6b229795e615f9e` in [against-baseline.md](against-baseline.md), which
lists all runs: 500 servers, 5,000 clients, 40 s rounds, no churn and a nearly empty dropbox. Its bytes are counted at the
sockets.

Both ran on virtual machines with 32 AMD EPYC cores, but **not on the same one**. qpost's ran nothing else, and had no
access to Clarion's source. Clarion's was shared, with a load average of 19 to 91, so its CPU and wall times are probably
too high. Bytes do not depend on the machine.

## Measurements

Per batch or round. The busiest server's bytes are those sent or received, whichever is larger.

| system | busiest server, MB | mean sent, MB | total, MB | total CPU s, three runs | peak RSS, MB | seconds |
|---|---|---|---|---|---|---|
| Clarion, 3, `messaging` | 83.7 | 41.9 | 126 | 7.3, 9.2, 8.0 | 310 to 341 | 1.9 to 3.1 |
| Clarion, 8, `messaging` | 273.3 | 160.4 | 1,283 | 47.3, 54.2, 47.8 | 907 to 942 | 5.2 to 7.6 |
| Clarion, 3, `standard` | 227.1 | 130.6 | 392 | 27.7, 24.1, 28.1 | 880 to 897 | 5.7 to 6.8 |
| Clarion, 8, `standard` | 886.1 | 641.7 | 5,134 | 163, 168, 168 | 1,797 to 1,808 | 16 to 17 |
| qpost, 500 | 10.5 to 11.5 | about 9.6 to 11.0 | about 4,800 to 5,500 | about 1,070, 930, 970 | 57 to 63 | 15 to 21 |

qpost's mean and totals are estimated from its median server. Its seconds run from the deadline to the commit, with 16
servers per core, and omit the preparation before the deadline and the polls after the commit. Clarion's are its own timer,
which omits the input phase, and with 8 parties also the preprocessing.

Clarion ran with `GOMAXPROCS=2`. The first measurement used the default of 32, and overstated its CPU in `messaging` mode:
11.7, 11.1 and 12.2 s with 3 parties, and 60.3, 58.4 and 56.4 s with 8. Those batches took 2.4 to 2.9 s and 4.5 to 9.1 s.
Its CPU also includes the simulated clients, and qpost's does not. They are part of the first server's input phase, which
took 1.3 to 1.5 s with 3 parties and 6.6 to 7.4 s with 8, in `messaging` mode.

An earlier series with `GOMAXPROCS=2`, at a load average of 31 to 107, had the same bytes. Its CPU, in the order of the
table, was 7.3 to 8.5, 43 to 49, 23 to 33 and 141 to 182 s. qpost's busiest server then moved 14.3 MB, and its total CPU
was 910 to 970 s, so qpost has since narrowed the gap in bytes but not in CPU.

## Where qpost loses

Against `messaging` mode, by the median of three runs:

| measure | 3 parties | 8 parties |
|---|---|---|
| total CPU | about 120 times Clarion's | about 20 times |
| total bytes | about 39 times | about 4 times |
| time for one batch | about 7 times | about 3 times |
| bytes per client: 60 KB, reads included, and 82 KB in one run | Clarion uploads 8 KB (calculated) | 29 KB (calculated) |
| fraction of servers that may collude: 100 of 500 | Clarion tolerates 1 of 3 | 6 of 7 shufflers, given honest preprocessing |

Clarion also outputs all 5,000 messages. qpost accepts 5,000 cells, but at typical load about 5% are real, and its second
stage moves only the kept cells. Saturated load costs qpost more and Clarion the same; it was not measured here.

## Where qpost wins

Its busiest server moves 8 times fewer bytes than Clarion's with 3 parties, and 26 times fewer than with 8. A Clarion
server's traffic grows with the number of parties, because each sends its whole share of the output to every other. With a
batch a minute, the busiest of 3 would move 3.6 TB in 30 days, and qpost's 0.5 TB. Linking a message takes 101 operators.

qpost's figures also pay for work that Clarion's prototype does not do, according to its source:

| | Clarion | qpost |
|---|---|---|
| Reading | Ends when the shuffled batch is opened. | Mailboxes, and 6 private polls per client. Steps named `poll` or `mailbox` are a third of the bytes. |
| Storage | None. | Acknowledgements after an fsync, and a dropbox for absent recipients. |
| A server fails | The batch never finishes. | Rounds continue with about three quarters of the servers. |
| A check fails | The servers panic, also for one client's bad MAC. | The cell is dropped, or the server is located and excluded. |
| Preprocessing | The auxiliary server receives every shuffler's seeds, including that of its permutation. | No dealer. |
| Membership | A fixed list. | Joins, departures and consensus. |

For a few reliable operators with fast links, Clarion's shuffle is far cheaper. qpost spends more in total so that each
server fits a home connection.

## 0.2.0, on the same machines

The sections above measure 0.1.0. Clarion then ran in `messaging` mode on idle machines of the [500-server runs](real-links.md), with 3 cores each.
qpost now publishes all 5,000 cells, so both have full load.

| parties | busiest server, MB | total CPU s, three runs |
|---|---|---|
| 3 | 83.7 | 7.9, 8.3, 8.9 |
| 8 | 273.3 | 52.8, 54.6, 61.0 |

With steady repair, qpost's busiest established server moves about 2.7 times fewer bytes than Clarion's with 3 parties. A newcomer moves more than that
Clarion server while it repairs. All qpost servers together use about 300 times the CPU time.
