# One budget for the polls

A model made these measurements. [The manual](../docs/protocol/budget.md) has the rules.

## Problem

Commits slowed down under load, but reading collapsed. With 25,000 clients on 500 servers, 7 of 3,160 messages were read. Servers dealt every
selector, then deferred over 90% of those fetches, and abandoned the late scans of the rest. Each client without a reply repeated its polls and added a
gateway. Two smaller cases had the same shape: 13 slow disks of 30 stopped all reading, and so did a rolling restart of a fifth per round.

## Options

| question | option | outcome |
|---|---|---|
| Who predicts the work? | The leader, from raw rates | Rejected. The fetches' part is a difference of two large numbers, so a check of "half of my own result" is unstable near zero. |
| | Each server announces what it has left for fetches. | Built. It subtracts its own backlog, and the check needs no model. |
| How is the leader checked? | Refuse under half of the verifier's own quantile. | Rejected. t servers that announce 0 to the leader and infinity to the others move that quantile by t ranks, and get honest manifests refused in an uneven fleet. |
| | Clamp to half of the median, and check t ranks below it. | Built. `equivocating_servers_get_no_honest_budget_refused` |
| What does the manifest name? | The admitted fetches | Rejected. Each verifier would have to check the order. |
| | Two numbers | Built. The plan follows from them, and is in the transcript. |
| The rest of a round | 145% of the shuffle, which fits 500 servers | Failed. With 10 servers it predicted 4.66 MB against 3.0 measured. |
| | The shuffle, and 150 KB / n + 250 bytes per mailbox | Built. It predicts 3.6 MB there. |
| The planned part of a round | 80% of the paced rate | Not enough alone. Polls are 17% of the bytes of 10 servers, so a sixth less rate left them the minimum. |
| | Also half of what the rest leaves of 100% | Built. At five sixths of the fitting rate that is over half of the fetches, whatever their part is. |
| The order | A hash of the client, rotated by the golden ratio | Failed. With 3 of 12 fetches admitted, 3 of 24 clients had no answer in 17 rounds, since their neighbors in the order were close. |
| | The golden ratio times the sum of pass and client | Built. All 24 are answered, and the minimum serves each of 320 within 13 passes. |
| Links below their declared rate | Halve at a backlog, and else double. | Rejected. It fails in every second round, and so always for the same clients. |
| | Scale to the measured time, by at most 2. | Built |
| Second gateways | None after the deferred fetch itself | Failed. Half of the polls still had two, because the fetch between two passes got its mailbox late. |
| | None while any awaited fetch has a proved deferral | Built |
| The proof of a deferral | The sum of t + 1 tags | Rejected. One wrong tag spoils it. |
| | Each tag, in the unused cells of the reply | Built, at no further byte for clients |

Sessions still start with polls in either round. A first fetch without them would fetch no cell in its round, and a session of two rounds might
read nothing. The budget instead ranks such fetches last.

## Why it is safe

| invariant | argument |
|---|---|
| Servers' view is independent of mail. | A capacity follows from declared rates, the number of fetches, and the durations of scans and dealings, which process real and dummy selectors alike. A plan follows from the budget and the headers. |
| A client's traffic is independent of mail. | It reacts to tags, which depend only on the round, the mailbox and the link key. The reply with them has the usual size. |
| Replies reveal no selector. | A deferred fetch has no selectors and no share. The budget is in the manifest and the plan in the transcript, so all repliers have one plan. Tags have their own PRF label. |
| No step waits for more than a quorum. | The leader uses the announcements that it has. A gateway waits for 2t + 1 tags, of at least 3t + 1 participants. |
| No failure enlarges the work. | Repetitions rank last, and a proved deferral causes none. |
| No coalition starves chosen clients. | The order is public, and the first eighth is always admitted. A gateway cannot forge t + 1 tags, and without them the client repeats as before. |

A restarted server may now endorse the round before its start. The durable record decides that, as for any round. Before, skipping that round also covered
a lost record and an old copy of the disk. A missing record therefore counts as an endorsement of that round, and a ledger that is over six rounds old skips it. A
wiped server, and an old copy that its peers detect, have a new incarnation, which endorses nothing before the ledger has recorded it. An undetected
copy of the last six rounds counts as Byzantine, as it does in the ledger. A repeated batch has the same parts as the first, and each server gets one.

Cached rows have passed their checksums, and a server still replies only if its store holds the whole window. A stored row changes only when a restart of the network voids
it. The plan masks those rows, and the cache ends with the server's tasks.

## A second model's review

| finding | change |
|---|---|
| A leader forges the victims' headers as long ones, which the budget defers with a valid proof. | A server tags a fetch, and counts it as deferred, only if the plan has its own header. |
| A leader stalls a plan of one fetch, and every link then announces as little. | The limit scales from at least half of the previous round's bytes. |
| A leader names an unlimited budget. | Servers also check an upper bound. |
| A fetch that expires at some servers looked like a failure of whole rows. | A gateway that is late itself reports none, as before. |
| An undetected old copy of a disk can endorse twice, which also concerns privacy. | None. The threat model states it. |

## What remains

- The budget uses the mean server's bytes. It ignores that slow servers deal less, and that a slow gateway receives as many replies as a fast one.
- Deferred clients repeat the last levels of different passes, and each such pass adds two levels of reads.
- Nothing limits the submissions, so links that cannot carry the shuffle itself still commit rarely.
