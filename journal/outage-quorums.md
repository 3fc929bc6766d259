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

## The rules in detail

This describes commit e3cc622f.

### Lanes

| lanes of | rule | n = 10 | 100 | 500 | 400 of 500 | 350 of 500 |
|---|---|---|---|---|---|---|
| A submission | It survives the crash of 30% after 10% have left, or t withholders after 13% have. | 2 | 22 | 108 | 71 | 59 |
| A fetch | 70% of h can check it. | 3 | 30 | 150 | 97 | 74 |
| A product | 70% of n can reshare it, and 5% of n are spare. | 1 | 15 | 75 | 75 | 63 |
| A checked product | The same, if syndromes check it | 1 | 5 | 25 | 25 | 13 |
| The stored bodies | A fifth of n can withhold them, and another 2% can leave. | 1 | 15 | 75 | 75 | 34 |
| The mailboxes | A fifth of n can withhold them, and another 5% can leave. | 1 | 12 | 57 | 57 | 33 |
| The dropbox code, k | 70% of n can answer half rows. | 1 | 12 | 72 | 72 | 72 |

With fewer key holders, the first two rules yield where an upload would grow by over a sixth. Three quarters of n can still reshare it
while t withhold it. With up to a fifth down, an upload thus grows by at most a quarter, except with 6, 8, 12, 13, 17 or 18 servers.

The first rule counts on the crash being random, so that it also hits servers that have joined since the epoch began. If 49 of 500 key holders
have been replaced, too few remain with a calculated probability of 0.2%, and with 9 of 100, of 3%. That round's submissions then wait for
key holders to return, or for their senders to resend them.

### Quorums

Resharing or opening a sharing of degree D needs a *dealer quorum* of D + 1 + t servers. Most other quorums follow from it.

| quorum | needed to | n = 10 | 100 | 500 | 400 of 500 | 350 of 500 |
|---|---|---|---|---|---|---|
| consensus | decide a block | 7 | 67 | 334 | 334 | 334 |
| round | start a shuffle | 7 | 67 | 334 | 334 | 334 |
| healthy | commit with every margin | 7 | 74 | 374 | 374 | 374 |
| input | shuffle a submission | 6 | 62 | 308 | 271 | 259 |
| product | finish an attempt | 7 | 69 | 349 | 349 | 325 |
| commit | record its result | 7 | 77 | 382 to 385 | 382 to 385 | 335 |
| poll | check a round's fetches | 7 | 70 | 350 | 297 | 282 |
| reply | answer half rows | 5 | 62 | 342 | 342 | 306 |
| | answer whole rows | | 74 | 414 | | |
| mailbox | answer a mailbox read | 5 | 52 | 272 | 272 | 272 |

The consensus and commit quorums can fall as absent members are removed. Orders and restarts must leave a healthy quorum of members.

From a round's third attempt on, and for the next 8 rounds, the stored results have fewer lanes, which lowers the commit quorum to 360.

### Outages

An outage lowers neither t nor k. It changes these rules.

| step | rule | effect with 350 of 500 |
|---|---|---|
| Layers and the commit | 3% of n may be late, down to the consensus quorum. | 15 may be late. |
| Stored results | They give up their margin for departures, but never that for a fifth of the members that withholds them. | The mailboxes survive 102 withholders or lost disks, instead of 125. |
| Half rows | A batch has the most columns whose reply quorum 88% of h reach, since a tenth still repair old rows. | 3 columns instead of 6, at twice the bytes. A gateway corrects 22 wrong shares, or about 5 for old rows. |

If far more than a tenth of the key holders lack old rows, for example after many joins, fetches of those rows wait for their repair.

A leader waits for a healthy quorum of reports if that many servers are connected. A server refuses a manifest with fewer participants if
it has seen four fifths of n enter the attempt. A Byzantine leader therefore gets an outage's margins only if it also controls the network.

After the crash of a random 30%, the running attempt fails, and the next one commits the saved submissions. That commit starts an epoch
of the survivors. Until clients have it, half of the committees cannot save, and fetches fail. The
[promise](../docs/promises.md#outages) bounds the whole delay.
