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

## The rules in detail

This describes commit e3cc622f.

### The code

Each codeword is a polynomial with k lanes and degree k - 1, and a server stores its value at the server's point
([code.rs](../crates/qpost-protocol/src/code.rs)). k is 1, 2, 3, 6 or a multiple of 12. A codeword spans min(k, 12) columns of
one row, and each cell is striped over s = max(1, k / 12) lanes.

Body element w is stored at index v = (w + 1) mod 1,122. It is in codeword floor(v / s),
at lane (column mod k) × s + v mod s.

| servers | 10 | 20 | 30 | 60 | 100 | 500 |
|---|---|---|---|---|---|---|
| k | 1 | 2 | 3 | 6 | 12 | 72 |
| bytes per server and row | 53,856 | 26,928 | 17,952 | 8,976 | 4,488 | 748 |

### Changes of k

A larger k saves storage, but raises the reply quorum. The ledger selects the largest k with which 70% of the members answer
[half rows](../docs/protocol/reading.md#9-poll), and a narrow fetch corrects t wrong shares. Departures never lower k, so no outage re-encodes the dropbox. Fetches use
[smaller batches](../docs/protocol/quorums.md#outages) instead. After a restart, or an order that sets the threshold, k falls if it does not suit the remaining
members ([reencoding.rs](../crates/qpost-server/src/ledger/reencoding.rs)). It also does if they cannot answer even a single column.

k falls only as far as the storage budget allows ([budget_code.rs](../crates/qpost-server/src/ledger/budget_code.rs)).
The *budget code* is the widest one so far. A narrower code starts only if the rows in all codes together fit half of the budget.
At three quarters, the servers return to the budget code. A narrow fetch then corrects fewer wrong shares, 59 with 400 members. A
larger budget lets k fall.

If those members are too few to answer half rows in the budget code, they use a narrower *fallback code* whatever the budget. The
dropbox then takes up to 4 times its budget, and 5 times during the change.

During a change, servers publish new rows in both codes, and re-encode the old ones. Once 70% of the members report that they have
all rows in the new code, polls switch to it, and a few commits later servers delete the old one. If the members are too few to
answer in the old code, polls switch at once.

### Retention

A row expires after `retention_rounds`, of which at most 6 hours, or 10 rounds if those are longer, count between two commits. An
outage or a jump of all clocks thus takes no more than that off its time. If the rows fill `storage_budget_bytes` in the budget code, those older than 7 days
expire early. If none is that old, submissions are refused. Even an empty round adds a row, so the refusal ends at one row per
round, whatever the budget. Rows expire in groups, each of which covers 1/120 of `retention_rounds`, and at most 6 hours.

Absent servers never change the budget code, so they expire and refuse nothing. When the organizer lowers t, a fallback code becomes
the budget code, but only of later rows.

Servers report the *current retention*: the time that the budget holds at the mean rate of the stored rows. It is an estimate, and
falls when more clients stay online.

### The threshold

A join raises t to a fifth of the members, and a departure leaves it unchanged. Only an order that sets `min_threshold` lowers it.
Such an order never lowers it below a fifth of the members, or the members of one operator. A
[restart](../docs/restart.md#the-privacy-threshold) can go below the latter.

A higher t raises the quorums of repair, polls and resharing, and a new member holds nothing yet. Each member therefore reports
whether it holds all rows. A join or order that would raise t is refused until all of these hold
([holders.rs](../crates/qpost-server/src/ledger/holders.rs)), and a joining server retries by itself:

| data | condition under the new t |
|---|---|
| Rows | The active members with all rows can answer half rows, and are at least k + 2t. |
| Mailboxes and the latest bodies | Their active holders can reshare them without a fifth of the commit's participants. |
| Submissions of each open epoch | Four fifths of its key holders can reshare them. If its holders with intact keys that are members, or active ones, can now, they still can. An epoch does not count if its holders that are neither revoked nor replaced, and reported no loss, are too few under the current t. A replacement counts for its own join. |

Joins raise t by at most 10%, or 1, per commit. If too few members have all rows, a returning server that once had them replaces a
member that never had. If an epoch that limits t awaits the release of departed key holders, each of them that returns replaces a member that
the stored mail does not need. At most 5% of the members, plus one, are replaced per commit, and they join again by themselves.
