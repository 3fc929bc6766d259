# Publishing every cell, with one ledger decision

## Problem

Version 0.1.0 published only the real cells, padded to whole rows, so the row count followed the mail. Hiding which cells were
kept took a secret count, fillers, keep bits and a selection step. Because the keep bits were opened, it also took two ledger
decisions and two attempts per round. Its products needed t surplus dealers, so an outage lowered the lanes and raised the bytes.

## Setting

Unless stated otherwise, figures are from `qpost-lab simulate` with 40 servers, 72 clients, seeds 1 to 3, and
`--round-seconds 60 --round-trip-millis 100 --link-mbit-per-second 4 --slow-link-mbit-per-second 1 --loss-percent 1`. Times are
virtual seconds after the deadline, without time for arithmetic: the median over the servers, in rounds 1 to 4.

| | 0.1.0 | now |
|---|---|---|
| Commit, all servers up | 20.8 to 25.4 | 6.6 to 7.3 |
| Rows stored and polls started | 21.8 to 26.6 | 8.2 to 8.9 |
| Commit, 8 servers killed at the start | 28.5 to 69.8 | 6.8 to 8.0 |
| Busiest server's MB per round, all up | 1.71 to 1.76 | 2.65 to 2.74 |
| The same with 8 down | 4.06 to 4.17 | 2.75 to 2.84 |

These compare whole versions, so they include the [layers](../docs/protocol/computation.md) and the new polls. Bytes rose at a
light load, since dummies now pass both stages and are stored.

## Each change

| change | without | with | how it was measured |
|---|---|---|---|
| One decision, and rows in one hop | 12.8 to 15.0 s from the seal until polls start | 1.7 to 2.0 s | The same interval in both versions. The second stage and the mailboxes now precede it, so this overstates the gain. |
| Rows from fast holders only | Polls start at 10.2 to 13.1 s | 9.8 to 10.7 s | The commits before and after |
| Early forwarding | Mean commit 7.5 s; 7.6 s if a server dies at 0.84 of each round | 7.2 s; 7.2 s | Switched off in one build |
| A retry keeps its preparation | 30.8 s | 19.8 s | Switched off in one build. Only one retry occurred in the compared rounds. |
| One combination of the dealers before each by itself | About 720 KB per server for the product test | 115 KB | Two runs with 40 servers, but different workloads |
| Spare holders and fewer stored lanes in retries | No commit | Commits at 39 to 66 s | Seeds 1 and 2, with 2 servers down and 8 that omit their second stage, rows, batches and announcements |

The lanes that hold with a fifth down, the deferred products and the compressed constraints depend on each other, and were not
measured apart. Together they take the busiest server's bytes in an outage from 2.4 to 1.04 times its healthy ones.

## Options

**Empty slots.** The grid has more slots than submissions, and the shuffle hides where the empty ones went. Opening a marker would
avoid storing them, but before the product test an error in the first stage would then reveal part of the second's permutation. So
every slot is published, and the margin of a preparation is 2 √N instead of N / 8.

**Where the mailboxes are updated.** After a decision, a product of stored shares needs 2d + 1 of their holders, which a commit
quorum does not leave after an outage. Updating them before the decision leaves only a linear step, which needs no leader. The second
decision then had nothing to decide.

**The product test.** One masked opening of all dealers' sum would save a layer. It needs a mask whose lanes add up to zero, and a
second mechanism with other masks to find the dealer. Resharing the difference needs no mask, and the same code finds the dealer. Its
largest part is the mailboxes' inner product over all cells: a calculated 1.5 of its 2.1 MB at 500 servers.

**Invalid cells.** Dealing the inputs again without them is unsafe: a client's inconsistent sharing can decode to another cell
among other dealers. Zeroing their entries of the first permutation takes one small layer.

**The committee's word.** Seven members could claim a delivery. At first the client still believed them about submissions older
than 32 rounds, but eight can also move its clock. Now such a cell is resent, and the committees' archive is gone.

## What failed

- **One preparation per round.** On 125 machines with 500 servers, it took 17 to 30 s. A late one was cancelled and repeated on the
  critical path. In a simulation of 10 servers at 3.2 Mbit/s, commits went from 0.8 rounds after the deadline to between 1.2 and 2.2, and
  did not recover. Servers now keep a pool that is filled four at a time. Its gain was not measured by itself.
- **Waiting only for the commit quorum.** Byzantine receivers count toward it and then announce nothing, while slow honest servers
  are left out.
- **Stored lanes for the round quorum.** At 40 servers that is one lane, and six times the bytes of the bodies. The second stage then
  timed out in every attempt.

## What remains

`qpost plan` predicts 27 MB per server and round for 500 servers and 5,000 clients online, of which the steps from the preparation to
the rows are 11. The second stage is 3.4 MB, twice the first: the digits, replicated over a rectangle of mailboxes, are as many
sharings as the bodies. With a fifth Byzantine and 5% more down, commits need two or three attempts, and can exceed a round.
