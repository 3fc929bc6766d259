# Quorums for the loss of 30%

## Problem

With 30 of 100 servers killed, no round committed again, since a round needed three quarters. A smaller outage doubled a submission (H180), and
could re-encode the dropbox. `docs/protocol/quorums.md` has the new rules. A model built them, and another model reviewed them.

## Decisions

Figures are for 500 servers and 5,000 clients. MB are the share bytes that `cost.rs` predicts for one server's preparation and shuffle.

| question | chosen | rejected |
|---|---|---|
| Lanes with 350 live | 63 for products, 34 for bodies and 33 for mailboxes: 15.0 MB, against 9.1 when healthy. The results survive 100 withholders. | The old formulas: 123.9 MB. Every margin for departures, with 25 and 10 stored lanes: 27.7 MB. Reserving a fifth of the participants, with 57 and 47: 13.4 MB, but whoever can drop traffic could feign an outage, and then block the mailboxes with 89 servers. |
| Who declares an outage | Each server, from the servers that it has seen enter the attempt. It checks again before it announces the result. | The leader alone, which could take a healthy network's margins. A missed round on the ledger, which was built first: t servers can cause one, and it costs each outage a round. |
| Lanes of a healthy submission | 108, so that saved mail survives the crash late in an epoch. The upload grows from 19 to 23 KB. | 133, whose quorum of 333 exceeds the 316 expected survivors. 100, which survives any 30% instead of 99.8% of the random ones, for another 8% of bytes. |
| Lanes with fewer key holders | The fewest that limit an upload's growth to a sixth | A fixed minimum of 75. A Byzantine leader can reduce the key holders to 374, of which 274 are honest, and 275 would be needed. |
| Replies | Smaller batches, chosen by the epoch's number of key holders | A choice by each client, which needs failures first, and further state. A choice by the members that hold all rows is unbuilt. It would help if about 40 servers join an outage faster than they repair: batches then widen again, and old rows wait for that repair. |
| k | It falls only after an order or a restart. | Freezing it for a day. A longer outage would re-encode a small dropbox to one lane. |

Two formulas were wrong at first. The crash rule used the nominal size, so an epoch of 480 key holders needed 308 of 303 expected survivors.
A fetch of 119 lanes needs a second tile, which broke the bound on uploads at 463 servers.

## Runs

All use `--scenario mass-loss`, once per seed, on a busy machine. In each, all 18 rounds committed and every message was read. The delays are those of the
slowest client, in rounds. Simulations have no prefilled rows and no newcomers. [500 servers](mass-loss-at-500-servers.md) have their own entry.

| run | servers, clients | sending | reading | slowest commit |
|---|---|---|---|---|
| Processes, a day of rows, steady repair, rounds of 20 s | 100, 300 | 3 | 4 | 7.8 s |
| The same with rounds of 30 s, killed during a shuffle | 200, 300 | 2 | 5 | 8.8 s |
| Simulated links of 20 and 5 Mbit/s, 100 ms and 1% loss, 2 seeds | 100, 100 | 3 | 5 | 14.4 s |
| The same, 1 seed | 200, 100 | 3 | 4 | 13.5 s |
| The same, 12 seeds | 34, 20 | 3 | 4 | 16.4 s |
| The same with pauses instead of kills, 2 seeds | 60, 30 | 3 | 4 | 12.6 s |
| Links of 4 and 1 Mbit/s, about as full as the reference network's, seeds 2 and 3 | 100, 200 | 3 | **8** and 6 | 24.3 s |

With 100 servers, a client's median upload rose from 27.7 to 29.8 KB with 20 down, and from 28.0 to 31.2 KB with 30 down. Until the next epoch, clients also
try further gateways, which took it to 35.0 KB for one round with 20 down.

## H225

Seed 2 of the last row breaks the bound of 6 rounds for 1 of 81 recipients. It read older mail after 3 and 5 rounds, and new mail after 8. That fits a
queue in one column, but the columns were not examined. Excusing a backlog in the checker was proposed, and refused for that reason.

That run also read under half of the usual mail in one round without an aborted attempt, and so did the run of 100 processes. The cause is unknown.
With 500 servers, such rounds were more frequent.

A model later found three causes.

| cause | state |
|---|---|
| Fetches of the old epoch need 70% of its key holders, so up to two rounds of polls are lost. | It remains. |
| A column was then polled only in every second round, and returned one cell. The late recipient read in rounds 10, 12 and 14. | The first fetch after a loss now covers [all columns](whole-rows.md). |
| A reply that was merely late counted as lost. All clients then repeated the same polls, and a round read almost nothing without any abort. | Fixed. After a pause of all 10 servers for 0.6 rounds, 40 clients read 30 messages in the next round instead of 10. Usually they read 40. |

With both changes, seed 2 of the last row keeps every promise, and its slowest recipient takes 5 rounds. Every round from the third after the crash to the end of the load read at
least 165 messages. The run with 500 servers was not repeated. A column still returns one cell per pass, so older cells in it can delay new mail beyond any fixed bound.

The first version of the check timed each sender's oldest message, and failed for 69 of 300 clients. It showed that a refused cell waited behind all newer mail
at saturated load, which is fixed. The check now times the first delivery of any message.
