# Strided windows

## Problem

With 5,000 clients online, a window held 10 passes over each new row. Whatever a burst left then waited for three samples and for
one sweep in 97 passes. A burst of 100 took a median of 358 rounds, one of 400 took 1,130, and 6% of 10,000 expired (L14). After a mass
return, deferred long fetches also cost their clients the new mail, and a single cell took 29 rounds (H15).

## Decision

One rule replaces debts, samples, sweeps and profiles: a row's stride grows with its age. `docs/protocol/schedule.md` has the rule
and the figures. The design came from a model in Python. A model built it, and another model reviewed the protocol's part.

All numbers below are from `qpost-lab model-reading --seed 1` for 500 servers and 5,000 clients, unless marked as calculated or as the
Python model's.

| question | chosen | rejected |
|---|---|---|
| Where the strides come from | Signed parameters and t. Departures remove early levels, and change no stride. | A list in each epoch, computed from measured rates. The last level takes 4 days for one cycle. If its stride changes every hour, a calculated 37% of the rows are never scanned in it, and every forecast is wrong. With 490 key holders instead of 500, the first rule already had 11 levels and other strides. The price: the large network with 20% online keeps its selector of 400, and plans 68.4 MB instead of 60.6. |
| The last level | It ends 4% before the oldest row. | A level that spans all rows. Its rows would expire before its cycle ends. |
| The first levels | One dense level that takes the spare entries. Up to 1,600 clients keep 4,096 dense rows. | Three of twelve equal levels, which leave a small network 1,695. |
| Admission | The reply states one public priority limit for the next round. A gateway needs no state per client, and a client whose reply is late uses the previous limit. | A grant for each client. Servers that missed a round would not know the grants. Also rejected on paper: answering only the common part of a refused long fetch, which costs the large network a calculated 13 MB in expansions. |
| A returning client's first request | An estimate from its last rate of rows. Under 2% of the long fetches of a mass return are then deferred. | No request. A calculated 92% of the second fetches would be deferred. |
| Late passes | The priority is multiplied by up to 16 as the own age grows. | Equal parts. A client that returns 8 hours after a mass return would be as slow as its members, a calculated 111 rounds for 30 cells. |
| The half after a loss | The same half again, as before. One cell takes at most 4 rounds in 1,000 trials. | The half by the round's parity, with which one loss makes it 5. |
| The matching | Computed anew for each poll, slot by slot. It has no state to repair after a loss, a refusal or a new epoch. | A stored assignment. |
| A stale end | Servers answer only its dense rows. | Any end. Each client could then cause 7,776 disk reads that no other shares, before any short reply. |

## The editor's burst

The Python model read 5,000 cells with 12 mailboxes in 166 rounds, against 73 before. All 12 mailboxes scanned the same residue, so a
cell still had one scan per level, and the last cells waited for the end of a cycle.

| attempt | rounds |
|---|---|
| One residue for all mailboxes | 134, and 166 in the Python model |
| **A phase for each mailbox, in strides up to 128** | 79 |
| 64 dense passes, as before | 73, with a long fetch from every such mailbox in every round |

The fullest column has about 450 cells, so 76 rounds are the floor if the burst arrives over 4 rounds. Phases in all levels were rejected
on paper: one editor would make every server read 41,000 more single rows per round that are not in its page cache.

## Expiry under 20% lost fetches

In the Python model, 6 of 5,000 cells expired per burst, and 56 in the large network. A lost fetch was a missed scan, and the last levels
scan a row only once. A fetch now repeats the last two levels of a missed pass, in place of two middle levels, which costs no bytes.

| attempt | expired cells per burst of 5,000 | bursts | median rounds for a burst of 100 | of 400 |
|---|---|---|---|---|
| No repetition | 27 | 6 | | |
| The last level | 0.7 | 6 | | |
| **The last two, in place of strides 83 and 199** | 0.08 | 48 | 150 | 2,887 |
| The same for 31 passes instead of 7 | 0.04 | 48 | 150 | 2,916 |
| The last two, in place of 17 and 37 | 0.08 | 48 | 291 | 2,065 |
| The last three, in place of 7, 17 and 37 | 0.02 | 48 | 458 | 1,566 |

These runs add `--senders 100 --loss-percent 20`. No attempt reached 0, and the last four differ by at most 3 cells in all. A probable cause
is that two cells of one column share their only scan in the last level. The recipient is told the sender of such a cell, who resends it.

## The matching

| median rounds | oldest readable cell first | matching |
|---|---|---|
| A burst of 100 | 59 | 33 |
| A burst of 400 | 295 | 116 |
| 400 cells after 3 days | 526 | 88 |

## Blocked senders

A blocked sender's positions stay in the backlog, so unblocking needs no search. The status first named only senders of 20 cells. On real
processes, 60 flooders with 10 cells each then caused an overflow without being named, so 8 cells now suffice if 20 senders have as many. That
named a contact with 12 cells among flooders with 40 each, so a sender also needs half of their median.

## On real processes

The machine had 32 cores and a load average of 70 to 110. The build was the optimized `dev` profile.

```sh
crates/qpost-lab/scripts/measure_floods.py D 4 18100   # 10 servers, 74 clients, rounds of 4 s
```

| rounds from `send`, or from the recipient's start | 4 flooders | 60 flooders |
|---|---|---|
| One cell while they flood, 6 times | 1.8 to 3.3 | 1.9 to 3.0 |
| One cell after an absence with an overflow | 2.6 | 3.3 |
| Two cells likewise, with the flooders blocked beforehand | 3.0 | 5.1 |

With an unoptimized build and rounds of 3 s, 2 of 18 online messages took over 6 rounds: 6.1 and 6.4. Late replies are the probable cause.

The fourth run with 2,000 clients confirmed the model, and `docs/protocol/schedule.md` has its result. It preceded the [sweeps](sweeps.md), which do not
affect online clients. The first two got too little of that machine to commit rounds of 15 and 20 s. The third, with 45 s, was stopped after 21
rounds with 1,046 of 1,500 messages read, where the fourth had 1,344. Its commits took a steady 27 s, and the fourth's 4 s: 30 servers had paced
their traffic to the default uplink.

## The deadline for 6 cells

It rose from 14 rounds to 62, and stays there. All six share a column once in 250,000 bursts, which the checker's tail of 10^-7 includes. It also allows one
lost fetch, which can be a cell's only scan at stride 7. A deadline of 14 thus needs 6.5 dense passes, and there are 3.3.

| option | result |
|---|---|
| Six strided levels and 6.3 dense passes (built) | A burst of 100 takes 30 rounds instead of 33, but one of 400 takes 388 instead of 117, and 15 of 20,000 cells expire instead of none. |
| A selector of 168 elements | It needs a second sharing, a calculated 3 MB per server and round. |
| Long windows for all clients | A calculated 5 MB, and most of the long budget |
| A denser window while cells wait | Servers would see that mail waits. |
| A checker that allows no lost fetch without a fault | A calculated 26 rounds for that one case, and no faster read |

## What got worse

- A row has 3 dense passes instead of 10. A burst of 40 took a mean of 16.9 rounds, and now takes 15.3.
- After an absence of a few rounds, a row lags for only one or two passes. The third cell of a column can then wait for a stride of 7.
- The checker's deadline therefore allows for strides once 4,096 rows have followed the mail. For 100 cells it falls from 3,128 rounds to
  296, but for 6 to 25 cells in a full network it rises.
- The large network's selector grows from 300 to 400: `qpost plan` gives 222.0 MB instead of 201.5. The reference network's falls from 24.8 to
  24.4, since it has no sweeps.

## A wrong guess

Only the request file seemed to store a schedule. Backups have one too, which the test of the stored releases showed.
