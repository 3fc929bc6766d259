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

## The rules in detail

This describes commit e3cc622f.

### The common window

The newest rows are *dense*: every fetch covers them. Each further *level* has Q entries with a prime *stride* S, and so spans Q × S
rows. Pass f covers those that are congruent to f × round(0.618 S) modulo S. Q covers two commits of all clients, so every level
scans every row at least once.

| servers, clients | selector length | dense rows | Q | strides |
|---|---|---|---|---|
| 500, 5,000 | 150 | 2,841 | 864 | 2, 7, 17, 37, 83, 211, 491, 1,223, 3,037 |
| 1,000, 50,000 | 400 | 16,338 | 8,496 | 3, 11, 37, 103, 337, 1,087, 3,449 |

The strides follow from the epoch's client capacity, retention, storage budget, code and threshold, and `qpost plan --json` lists
them. Presence does not change them. An epoch with fewer key holders has fewer dense rows, and may omit some of the first strides.

Three public facts vary the window:

| fact | change |
|---|---|
| The client has several mailboxes. | Each has another *phase*, which advances the residues of the strides up to 128. Twelve mailboxes thus scan a row twelve times as often. |
| The mailbox has missed one of the last 31 passes. | Its next fetch *repeats* that pass in the last two levels, in place of two middle levels. |
| The latest mailbox reply is over 8 rounds old. | The window has only the dense rows. |

### Catching up

A row's *common age* is its distance from the newest row, divided by Q. Its *own age* counts the client's answered fetches
since a mailbox reply covered it. The level of a quarter of that age gives its *own stride*. A row *lags* if that stride is
smaller than the common one, and its own age is at most a quarter of its common age.

A *long* window adds up to 8 ranges of lagging rows at their own strides, lowest own age first, within 4.5 million entries. A
lagging row ages only in those. After 3 days away from the reference network, a client thus scans every missed row in 14 passes, and
then about four times per level.

Long fetches need admission. A refused client uses the common window, and next requests
only the rows of its lowest own age.

### The sweep

A [search](../docs/protocol/sender-table.md#the-search) or a large backlog can outlast the lag of its rows. Every absence of over 8 lines is therefore followed by
a *sweep*: one more range, with the fourth largest stride, over the missed rows that have reached the last two levels. It lasts for the fetches that
would read every short page of the missed lines and six cells per line, and a quarter more. With 5,000 clients that is 3.4 times the absence, so
one of up to 6 hours adds no range. Further absences extend it, and it ends when its rows expire.

A fetch that is long only for a sweep is admitted last, and only while all long fetches use under a quarter of the budget.

### While servers lack old rows

A server replies only if it holds every row of a window, and a new one obtains the newest rows first. A *recent* window has no
lagging range and no stride above 50.

- A fetch *fails* if it is unanswered, or has wrong shares while fewer than q + t agree. From the third consecutive failure on, each
  is followed by 1, 2, 4 and then 7 recent windows, until a full window succeeds. Recent windows that get no answer either
  shorten that again.
- While fewer than q + t / 2 servers reply to full windows, every third pass has recent ones.

### Choosing cells

A sender's *class* is the bit length of its count of cells that are unread, or were read within 64 rounds. The count is at least 1 per 64 such senders.
Where the stride is 720 or more and no range has the row, the cells of senders with fewer than 32 have class 0, so newer mail does not take a last scan.
A poll goes to the lowest
class that has a cell in its window and column. If there is none, it is a dummy. A blocked sender gets no poll, but its positions are kept.
No message of an unblocked contact waits for those, even if that contact has the same name.

If both polls of a pair are real, both wait for the second part. One poll per fetch therefore gives way to its partner, if that has a lower class, and over six cells wait,
a search runs or its own sender has 32 recent ones ([pairs.rs](../crates/qpost-client/src/polling/pairs.rs)). A flood thus delays no single message.

To choose among several cells, the client matches all cells of the column to its future polls, class by class, so that the earliest
possible polls are used ([matching.rs](../crates/qpost-client/src/polling/matching.rs)). Where that leaves a choice, the least
tried cell goes first, and then the oldest. It repeats the matching for every poll.

A cell is finished once it decrypts, or once two polls return the same body. A server cannot repeat an altered body, because it
lacks the poll's secret factors.

After an overflow, the pages of a [search](../docs/protocol/sender-table.md#the-search) compete with the cells, in the class of their sender.

### On real processes

These ran on a shared machine with 32 AMD EPYC cores. With 30 servers, 2,000 online clients and a dropbox of 14 windows, 15 recipients each read a
burst of 100 in 24 to 33 rounds. Their median is 27, and the model's is 26.

```sh
crates/qpost-lab/scripts/write_burst_workload.py 30 > W
qpost-lab run --workload W --dir D --round-seconds 50 --upload-mbit-per-second 1000 --prefill-days 0.5 --history H
crates/qpost-lab/scripts/measure_floods.py D 4 13000   # the table: 10 servers, 74 clients, rounds of 4 s
```

| rounds from `send`, or from the recipient's start | 4 flooders | 60 flooders |
|---|---|---|
| One cell while they flood, the slowest of 6 | 3.0 | 3.0 |
| One cell after an absence with an overflow | 1.7 | 3.1 |
| Two cells likewise, with the flooders blocked | 5.9 | 2.8 |

### Limits

- The last few cells of a backlog can wait for a whole cycle of a level. The slowest of 101 bursts of 400 took 702 rounds, and the last
  cell of 10,000 takes about 5 days.
- With 5,000 clients, no cell of a burst of 20,000 expires, and 91 of 40,000 do. With 50,000, one did in 5 bursts of 10,000.
- If 20% of the fetches are lost, a burst of 100 takes 150 rounds, or 936 with 50,000 clients. One cell expired in 129 bursts of 5,000.
- The search of all senders is slow.
- A rescan that needs it has the same limit. A message that it misses arrives when its sender resends it.
