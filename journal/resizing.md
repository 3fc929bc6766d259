# Resizing a running network

## Problem

k, the lanes of the dropbox code, and the number of mailboxes were fixed at founding. A network that grew from 10 to 500
servers kept k = 1, so each server stored 32 times what it needed to. One founded with 500 could not restart below about 160
servers, and answered no poll below 2t + 3k - 2.

## Changing k

Only the last option was built.

| design | drawback |
|---|---|
| Each row keeps the k that it was published with | A poll sums over a window, so all of its rows need one code. After shrinkage, old rows could never be polled. |
| Publish in one code, and let repair derive the other | The newest rows reach the second code up to half a round late. Polls on the recent window would race with that, at the switch or in every round. |
| The leader of a commit says who has re-encoded | A corrupt leader could have the old code deleted early. |
| Publish in both, re-encode the older rows, and count signed reports on the ledger | One more public reshare per round during the change, and one transaction per member. |

The ledger keeps a *set* of stored codes rather than an old and a new one. Cancelling a change, changing the target again,
and a restart whose survivors cannot use the polled code are then the same step: nothing is deleted until a quorum holds the
target.

**Verification.** Nobody holds the new code at first, so a re-encoded share cannot be checked against fingerprints of that
code. A fingerprint over blocks of columns that hold whole groups of both codes is itself a share of a short row, and the
function that re-encodes a row also re-encodes it. The quorum stays k + t, and the error probability 2^-62.

**Order.** With newest first, all n servers would ask the same 35 decoders at once. At n = 500 that is 500 rows from each,
against an upload limit of 280 per round. Each server therefore starts a window at its own row.

**Hysteresis.** k rises when 60% of the servers can answer a poll with it, and falls when that takes over two thirds, or when
it costs the rounds their 20% margin. A first rule compared the round quorum with 80% of n alone. With t = 100 it would have
lowered k to 4 at 390 servers for no gain, because the bound on a round's bytes already needs 374.

## Raising the client capacity

A recipient's digits were j / B and j mod B with B = ceil(√N), so a new N changed the meaning of every saved submission.

| design | drawback |
|---|---|
| Keep B, and lengthen u | From 100 to 5,000 clients, the digits take 510 elements instead of 142. |
| Shuffle each layout in its own round | It splits the anonymity set, and delays one part. |
| Convert the digits on shares | It takes a product for every mailbox. |
| Number the mailboxes in growing squares | None found: the digits do not depend on N, and an older cell is padded with zeros. |

Z stays fixed. Mailboxes hold power sums of row × Z + column, checksums and index pages depend on the column, and a client
compares its mailbox with a snapshot of any age. `network found` instead takes at least 32 columns, so that k can reach 32.

## The storage budget

An empty round still adds a row, so below one row per retained round, refusing submissions never freed anything. Publishing
no row in such rounds was rejected: the row count is the version of the mailboxes, and every round reshares them. The
organizer's tool now refuses such a budget. That is not enough, since a lower k doubles the size of a row, so the ledger also
accepts submissions whenever the dropbox is down to one row per round.

## Measurements

`qpost-lab workload --scenario resize --servers 10 --clients 12` grows to 40 servers and back in 137 rounds, raises the
capacity fourfold, wipes two disks and restores a stale one. Ten messages wait from round 0 to the end. All 209 messages were
read in order, both in simulation and on processes with 4 s rounds and 144 prefilled rows. On processes, 136 rounds
committed, and a message without a backlog took at most 4 rounds from queued to read. k changes between 1 and 2 in that run.
Changes among 1, 2 and 4 lanes are tested on the repair code alone, and none was run at 500 servers.
