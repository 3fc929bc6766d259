# Upgrading a network from 0.1.0

## Problem

Servers stop at different heights, some of them locked on a block. The hashes of their states are signed. With k > 1, no server can convert its
dropbox alone, since its share of a new codeword depends on cells that it cannot decode.

## The ledger

| option | verdict |
|---|---|
| Each server converts its state at start-up | Servers at different heights would convert different states, and fork. |
| The organizer signs a restart | It needs the offline key and a survey, and replaces the chain of signers. |
| **An `Upgrade` transaction** | Consensus picks the height. The old rules for k stay, in 45 lines, to replay old blocks. |

1,521 random blocks with the hashes of 0.1.0 are stored, so that a change of a shared rule fails a test.

## The dropbox

| option | verdict |
|---|---|
| Answer polls on old rows until they expire | It keeps the polls that name their column for 30 days. |
| Each server downloads and decodes all rows | k times its data: 50 GB for a month at 500 servers, by calculation. |
| **The old code is a source for re-encoding** | It reuses repair's verification, rate limits and reports, and handles an interrupted change of k. |

Old groups are not aligned with new rows, so their fingerprints cannot be combined across rows. By calculation that adds four times the data at
500 servers, once.

## Runs

The binaries of 0.1.0 ran a local network with mail in every state, and were killed within a round. One server and the recipient had stopped earlier. Every
run read all mail in order, and then used a backup, two invitations and an order of 0.1.0.

| servers | k before, after | killed | rounds until all mail was read |
|---|---|---|---|
| 10 | 1, 1 | after a seal | 3.7 |
| 14 | 2, 2 | after a seal; at a commit | 4.8; 6.6 |
| 20 | 2, 2 | at a random time | 5.4 |
| 30 | 2, 3 | during a seal | 5.0 |
| 60 | 4, 6 | after a seal | 5.1 |

30 servers converted 102 MB each in 8 rounds, committed every round meanwhile, and had deleted the old rows after 13.

Upgrading 20 servers one at a time also lost nothing, but was slow. The old servers removed the first 7 from the membership, and the remaining 13 were exactly a
round quorum, so rounds resumed only with the last one. The changelog therefore asks for one announced time.
