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
| | Also half of what the rest leaves of 100% | Failed. After a loss of 30%, late shuffles halved the limit in each round, from 1.7 MB to 40 KB, and four tests read nothing within 6 rounds. The commits were no faster. |
| | At least half of the link | Failed. Replies get an eighth of a full link, and at half of the fitting rate the last pass answered nothing. |
| | At least a fifth, of the declared rate and of the sent bytes | Built. At five sixths of the fitting rate that is at least half of the fetches, whatever their part is. |
| Other records to a gateway | They delay each record of a reply by up to half a round. | Failed. Behind a shuffle without a pause, 0 to 2 of 30 fetches were answered per round, and few mailboxes. |
| | They lengthen its interval to at most 4, 2 or 1 times its own. | 2 is built. With 4, two tests of full links failed, and 1 protects no slow gateway. |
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

## Gains

Each figure is from one run, with 30 servers. A rolling restart stops another fifth in each round, on virtual time. The slow disks add 6 ms to each read, on
processes with 8 s rounds. Other work mostly kept that machine at 2 to 4 times its cores. No run has the last two changes of the table above.

| case | 0.5.0 | restarts and repetitions | also the budget and the queue of scans | also concurrent and early reads |
|---|---|---|---|---|
| Rolling restart: rounds 2 to 18 with answered polls | 1 | 17 | | |
| The same: p99 and most rounds until a message is read | 20, 21 | 5, 6 | | 5 to 6, and 5 to 7, in three seeds |
| 10 slow disks: read of 64 | 64, of which 8 were late | 64, in time | | 64, in time |
| The same: aborted poll attempts | Nearly every second one | Every second one | | None |
| 13 slow disks: read of 64 | 0 | | 0 | 64 in time on a quiet machine, and with 16 late on a busy one |

By the cost model, the reference network's budget fits 35,800 fetches of half rows, or 29,000 after the loss of 30%, and 2,500 are scheduled. With 1,000 servers it fits
47,000, or 30,000 with a fifth down, and 25,000 are scheduled. Omitting strided levels was not built, since the slow disks read everything without it.

Fetches are also opened apart from the attempts, get at most two versions of a mailbox, and free their selectors with each slice of at most 8,192. Neither the gain
in memory nor that in mailboxes was measured, and no test fails without those changes.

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

- With 500 servers on 0.6 cores each, the second round of polls after a loss of 30% admitted more than the processors finished: 19 s of CPU per server, and a
  quarter answered after 82 s. The capacity counts only the scan, at the speed of an earlier one, and repetitions may fill all of it.
- With 6 ms per read, a scan of 30 servers' rows still takes about 7 s, and the first one 12. Its rows exceed the cache, and it was not profiled.
- The loss of 30% on links that were half used was not simulated again after the least budget rose.
- Replies get an eighth of a link that the shuffle fills, which is less than the least budget. Some dealt fetches then expire.
- The budget uses the mean server's bytes. It ignores that slow servers deal less, and that a slow gateway receives as many replies as a fast one.
- Deferred clients repeat the last levels of different passes, and each such pass adds two levels of reads.
- Nothing limits the submissions, so links that cannot carry the shuffle itself still commit rarely.
