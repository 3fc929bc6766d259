# Promise check

This is a check by a model that wrote none of the system. It is no audit.

## Problem

The lab's checker shares code with the system: it takes `delivered` from the ledger and traffic from the client's own
counters. A wrong assumption could be in both. `crates/qpost/tests/promises` therefore uses only the `qpost` binary,
signals and files.

```sh
cargo test -p qpost --test promises                       # 10 servers, 28 s on 2 cores, no latency check
PROMISE_SEED=5 PROMISE_SERVERS=20 cargo test -p qpost --test promises -- --ignored --nocapture
```

`PROMISE_WRITERS`, `PROMISE_FAULTS` and `PROMISE_ROUND_SECONDS` default to 10, 10 and 2. A seed fixes the faults and the
random streams, but not the timing. A failed run keeps its logs and `record.json`.

## Promises

| promise | source | check |
|---|---|---|
| A saved message arrives, and its sender may leave | Promise 1, reporter's guide | `NoLoss`, while the sender is dead |
| It arrives once | Promise 1 | `ExactlyOnce`, also among equal texts |
| A saved message needs no resend | Promise 2 | `SavedIsFinal` |
| No accepted message is dropped | Promise 2 | `NoLoss`, with `missing_count` 0 |
| Send order | Promise 3 | `Order` |
| Retrievable within 5 healthy rounds | Promise 3 | `Latency`: until `delivered`, and until it is in the inbox |
| Up to 64 KiB of UTF-8 arrives unaltered, with its sender's name | Reporter's guide | `Authenticity` |
| A change is on disk before the response; after a failed `send` the outbox tells | Local API | `Durability`, under SIGKILL only |
| `read` means that the recipient's client has it | Reporter's guide | `TruthfulReceipt` |
| A server recovers from a wiped or stale disk; a crash of all loses nothing | Server README, promise 1 | All of the above, and `NoCrash` |
| Equal traffic; no linking | Promises 4 and 5 | **Not checked**: the commands do not show them |
| Retention, client restores, revocation, joins, partitions, power loss, cheaters | Various | **Not checked** |

## Method

Writers send to Zipf-distributed recipients, and are killed at random, also during a `send`. The busiest recipient is
absent until the end. Each fault kills or pauses 20% of the servers, wipes or rolls back 20% of the disks, or kills every
process. The same servers lose their disks each time, which keeps the run within the tolerance.

A sender that stays online repairs a loss by resending, and so conceals it. Therefore, up to 0.6 rounds before each
fault, one more sender is killed as soon as `send --wait saved` returns. Its message must be read before it restarts.

After each run, the test doctors the real record in 12 ways, and requires the checker to name the broken promise each
time. Two unit tests do that for latency.

## Results

No promise was broken. Rounds lasted 2 s, on a 32-core machine with a load average of 50 to 85. The code changed after seeds
3 and 6; only seed 7 has cover cells. Seeds 1 to 3 predate the check of the time until reading.

| seed | servers | rounds | messages | over 4 KiB | server kills | client kills | longest undelivered, unread (rounds) |
|---|---|---|---|---|---|---|---|
| 1 | 15 | 92 | 209 | 50 | 48 | 69 | 1.4 |
| 2 | 20 | 131 | 306 | 62 | 64 | 92 | 1.3 |
| 3 | 17 | 103 | 246 | 49 | 52 | 67 | 1.6 |
| 4 | 15 | 92 | 230 | 31 | 48 | 73 | 1.0, 2.8 |
| 5 | 20 | 85 | 214 | 39 | 64 | 76 | 0.9, 3.5 |
| 6 | 18 | 124 | 316 | 72 | 54 | 89 | 1.7, 2.7 |
| 7, with 5 faults | 20 | 51 | 108 | 23 | 32 | 32 | 0.9, 3.6 |

The last column counts only intervals without a server fault, and restarts when the recipient's inbox grows.

## The last runs before release 0.1.0

Each kept every promise that its checker covers.

| run | size | commit | result |
|---|---|---|---|
| Simulation, seeds 0 to 1,999 | 10 servers | 0b1169e | All pass. |
| `turnover`, `mass-kill`, `mass-pause`, `committee-kill`, `rolling-restart`, `phase-kills`, `partition`, `combined` | 25 servers | 0b1169e | Every message was read. |
| `resize` | 10 to 40 to 10 servers | aaf23db | 277 of 277 messages read. |
| `five_thousand_messages` | 10 servers | 5264451 | All read in order. |
| A dropbox of 5.7 GB, with a wiped disk and restarts | 10 servers | 5264451 | 185 of 185 messages read, with at most 35 MB of memory per server. |
| The black-box test, seeds 31 and 32 | 20 servers | 0b1169e | Both pass. |
| Power loss on 5 machines and later on all, a 50/50 partition, and 4 machines destroyed, at saturated load with 100 ms round trips | 36 machines | aaf23db | 5,069 of 5,069 messages read. |
| Typical load, and two mass kills | 500 servers | aaf23db, d236a1d | 1,671 and 31,000 messages read, and no round aborted. |

## The lab's checker

| rule | finding |
|---|---|
| `latency` ends at the commit | **It hid a late read.** Polls may fail until the drain ends. In the 5 GB run below, nobody read for 5 rounds without an injected fault, one message took 9 rounds from saved to read, and the verdict was "every promise holds". The polls had timed out on the overloaded machine. Read `queued_to_read_rounds` and `abort_reasons` too. |
| A restored recipient need not reread a confirmed message | The exemption is necessary, since the old copy has no ratchet key. It was too wide: it covered a confirmed message that nobody had read, even one sent after the restore. It now needs a read before the restore; the 7 saved seeds and 43 others pass with that. |
| The same, if the sender was restored too | It exempts a saved message that nobody may ever read. That is a real exception to promise 1, and needs a restore at both ends. |
| A `resend` after `saved` is ignored | An online sender can conceal the loss of a saved message. No such resend occurred among 2,602 messages of 29 seeds without restores or short retention. |
| `uniform_traffic` compares counts, not bytes | It cannot see a size that depends on the content. In one run, rounds with and without a real cell had the same two usual sizes, 34,588 and 34,609 bytes sent. |
| `messages_delivered_recipient_absent` | It trusts the ledger that the mailbox holds the message. Only a workload whose recipients return shows that. |
| `messages_delivered_after_gap` | It would accept a saved message that is unreadable until its sender returns. It did not occur in those 29 seeds. |
| Unhealthy rounds; unsaved messages of absent or restored senders | They match the promises. |

## A dropbox of 5 GB per server

`qpost-lab run --round-seconds 2 --prefill-days D`, with 10 servers, 12 clients, 190 rounds and 185 messages. Server 3 is
wiped in round 4, and killed during its repair in round 45. Three others are killed and restarted, and all ten in round 100.

| | D = 0 | D = 5 | D = 49 |
|---|---|---|---|
| Segment bytes per server at the end | 14 MB | 545,075,200 | 5,216,563,200 |
| Peak RSS of any server, MB | 76 | 119 | 181 |
| Median server's RSS in the last interval, MB | 54 | 78 | 120 |
| Messages read; aborted rounds | 185; 0 | 185; 0 | 185; 0 |
| Queued to read, p50 and max rounds | 2, 4 | 2, 4 | 2, 9 |
| Start to first status, five runs, ms | 56 to 81 | not measured | 29 to 106 |

At D = 49 each server held 70,754 rows, and about 0.51 GB of repair cache. The network held 52.2 GB of segments. At this
size the code has one lane, so all shares are equal, and the nine servers that were not wiped shared their full segments
as hard links and in the page cache. The run took 15.7 GB of disk. Server 3 repaired all 70,560 prefilled rows in 167
rounds, and `diff -r` found its own 277 files equal to those of server 0. For the start-up times, the server's files were
evicted from the page cache; it served a round again within 1.7 s.

Memory is not constant: 5.2 GB of shares cost 105 MB more than none, and 62 MB more than a tenth as much. Right after
start-up it is 15 MB either way. A repair batch grows with the stored rows up to a limit of 8 MiB, which this run
reached. [allocator.md](allocator.md#memory-that-grew-with-the-dropbox) has the cause and the fix. Repair with several code lanes was not run at this size.

## Sender restores under short retention

Seeds 1346 and 1914 failed `no_loss` with a message that was delivered but never read.

**Verdict: both losses are within the documented tolerance. The random schedule is as strict as when it found them, and
the checker exempts and counts this one case.**

### Cause

Both seeds have a retention of 9 rounds; the default is 43,200. In each, the message is delivered in round 2, and its
sender is restored in that round from a backup of round 0, so it cannot resend. The row is pollable through round 10.

| | seed 1346 | seed 1914 |
|---|---|---|
| Message | 12, from client 0 to 1 | 3, from client 9 to 4 |
| All servers down, rounds | 4.7 to 7.3, 11.2 to 12 | 3.5 to 4.3, 8.7 to 10.7 |
| Recipient offline, rounds | 9 to 11 | 5 to 8; partitioned from 1 to 3.7 |
| Its other messages of round 2 | 1 of 10 read in round 3; 9 only after their senders resent | All 4 read only after their senders resent |
| Same workload with a retention of 10, 11, 12 | read, read, read | lost, read, read |

The last row shows that the cell was decryptable, and that expiry caused the loss. It remains a real limit, which the
recipient now reports. `docs/promises.md` states that exception.

In seed 1914 the recipient also read nothing in rounds 11 to 15, although all servers were up. The client repeated a failed
fetch and continued a plan whose cells had expired, and the cells that it fetched next waited for expired predecessors. Plans
and retries of expired rows are now dropped. In one run after that change and others, it read from round 13 on, and lost no
message. The same code turned polls into dummies when their rows had moved to the archive during an absence, which left up
to 256 cells waiting for a dummy's column. Those polls now follow their rows.

### Options

| option | result |
|---|---|
| With a short retention, take the backup after the client's last send (843e080) | Reverted. In 40% of the runs, no restore removed a queued message. That combination failed `no_loss` in only 2 of 2,016 seeds, and five other saved seeds have it: 149, 391, 1035, 1890 and 6091. |
| Exempt every delivered message that was rolled back and stayed unread for the retention | Rejected. The drain outlasts every short retention, so this would also exempt an undecryptable message. |
| Also require faults that prevented the fetch | Implemented as `messages_expired_sender_restored`. |

The exemption needs all of these conditions, and a unit test removes each:

- A restore removed the message from its sender's outbox.
- The message was delivered.
- The workload sets `retention_rounds`, and that many rounds elapsed after the delivery.
- Those rounds include no 3 consecutive healthy ones in which the recipient was online and reachable. A client needs 3 to
  receive its mailbox, poll and receive the reply. Seed 1346 has 2, and seed 1914 has none.

Both seeds are saved with their original workloads. Whether their message expires depends on the coins, so the test allows a
count of 1 for them, and none for the other saved seeds. An explicit schedule requires exactly 1.

The rule errs in two ways. It reports a row that expires behind a backlog despite 3 such rounds, which the tolerance
allows. It exempts an undecryptable message that also meets all four conditions, since the history does not show polled rows.

## Review of the exemptions for restored clients

A model that wrote none of them reviewed them, and then changed them. Nobody has reviewed those changes.

| exemption | verdict |
|---|---|
| Unsaved, and rolled back | Necessary: no other copy ever existed. |
| Read and confirmed before the recipient's restore | Necessary: the user has seen it, and forward secrecy has erased its key. |
| Restores at both ends | **Too wide.** It covered a saved message that was never delivered, and any rolled-back message to a client that had been restored at any time. It now needs a read before the restore, or a delivery and the recipient's report of a loss. |
| Expired, and rolled back | The loss is unavoidable, but **its silence was not**. It now needs the recipient's report, after the expiry. |

A restored sender cannot skip sequence numbers, since a copied directory does not know that it is one. The recipient does
know: its mailbox names every cell, also an expired one. A report names no message, so an unrelated one can satisfy the checker.

Seed 149, under other coins, read a rolled-back message after later ones. The presumed cause has a unit test: a message behind
a gap waited for its timeout while the restored sender's new branch was read. Identifiers now increase along a chain, so an
earlier one with a higher sequence number proves a fork, and is read first.

## Stalled polls

`read_latency` requires a read within 4 rounds of the delivery: one round, a lost reply, and one for a reconnection or the
archive. Seed 25 took 5, amid four server failures in four rounds, each of which can cost the reply of a gateway. The second and
third failure therefore add 2 rounds each.

Seed 268 also took 5, behind the duplicates of 28 messages that were resent after a short retention. The rule had not counted
them as a backlog, and now does. Nobody but its author has reviewed these two changes.

The long absence with 520 messages failed the rule: its last 5 messages took from round 155 to 162. The search of index pages had
ended by round 35. The cause is that 40 cells per round fill two rows of 16 columns, so the last cells wait for independent draws
of their columns. In a model of the planner with 20,000 trials, the last 6 cells of such a round take over 4 rounds in 80% of the
trials, and over 34 rounds in 1 trial. A single full row exceeds 4 rounds in 79%. A message whose round delivered at least 16 to its
recipient therefore gets 30 more rounds. The history has no column count, so the rule assumes the least. Rows with 11 to 15 cells of
one recipient can still fail it.

The numbers of 16 seeds that failed before rows got their grace period were not recorded. Seeds 0 to 78 on that version found
two, 19 and 71, which are saved. `polls_do_not_stall_while_rows_expire` has the cause as an explicit schedule: that version
read its messages up to 4 rounds after they were queued, and the test allows 2.

## Review of the tests that changed with the window schedule

A model that wrote none of the system compared these tests with those of release 0.1.0, and then changed them. It is no audit,
and nobody has reviewed its changes. A pass takes two fetches, so a read without faults can take one round longer than before, and
each earlier cell of its column adds two.

A fixed bound on a read is thus either loose or depends on the coins. The lab now traces each cell's column and each fetch's
gateway, from which `tests/read_model` computes each message's deadline. With seeds 1 to 3, 981 of 1,015 reads were exactly at
the deadline of its first version. Those seeds also showed two errors of the new tests, which now run them: a cell waits for all
earlier cells of its sender, and a liar that is the gateway decodes a wide fetch.

| test | verdict | now |
|---|---|---|
| `gateways_and_committee_members_that_lie` | **Loosened.** It gave every message 7 rounds instead of 5. | The model. Only the cheater's own fetches may fail. |
| `replies_that_every_gateway_alters` | **Loosened.** Intact cells are rightly read, but any half of the messages passed. | No altered cell is read, and none at all if every cell is altered. |
| `gateways_that_alter_or_withhold` | **Loosened.** Its exact bound no longer covered reading. | The model without faults. |
| `whole_entry_committee` | `> 2` was vacuous, and had been replaced by the time of delivery, which is as strict. | Unchanged. |
| Withheld or altered reply shares | **Loosened.** 12 messages instead of 42, and one case fewer. | The earlier workload and cases, and the model without faults. |
| Narrow fetches | **Loosened, and it hid a bug.** A gateway replies before it has all shares, and so undercounts the wrong ones. A client then returned to wide fetches. | The vote's bound is halved for a narrow fetch. The test has the model, and requires fetches to stay narrow. |
| `polls_do_not_stall_while_rows_expire` | **Loosened.** It accepted one read in two rounds, whatever the columns. | The model without faults. |
| `byzantine_server_is_excluded_again` | Wrong: it assumed that the first retry precedes round 0. | The two retries are exactly 17 rounds apart. |
| `read_latency` | The binomial terms follow from the design. **Loosened** otherwise: the last cells of a backlog could stall, and faults could add over 4 rounds. | Both limits apply again to at most 6 cells. The saved seeds and seeds 0 to 99 pass. |
| The black-box `Latency` | **Loosened** by the same stall. | A second limit restarts when the inbox grows. |
| `bad_clients` | 4 rounds and the quorum of 6 follow from the design. One test allowed 5 rounds. | It allows 4. |
| `copied_clients` | 4 rounds follow from the design. It stated a poll quorum of 8 instead of 7, and skipped the case that shows it. | Every count from 1 to 5. |
| `timeline` | **Loosened.** It no longer covered `permutations`, that the steps occur, or the first shuffle without a silent server. The recovery from a late commit kept its limit. | All three are covered. |
| The budget's fairness | **Loosened, and it hid a bug.** A large fetch fitted less often: totals were 43,500 to 76,000. | The order compensates, and the bound is 45,000 to 85,000 again. A fetch above half the budget still gets less. |
| Frame limits | **Loosened.** Polls were no longer covered. | They are, from the plan's figures with all servers live. |
| A client's bytes, from 64 to 80 KB | No fault test: the cost has risen. | Unchanged. |
| `run_bad_epoch` | It keeps its assertions. | Unchanged. |

The server's new `endorsement` test fails if an endorser may retry and ignores its record. Both `long_scans` tests fail if a long scan
blocks the next round's polls.

**Late senders.** The long black-box run with seed 31 broke `SavedIsFinal`. A sender returned 44 rounds after its message was saved, and showed it as
`resending`, because a mailbox reply confirms only the last 32 rounds. The client still sends that second copy, but the message now stays `saved`.
Seed 31 and three others pass. The rule is unchanged.

## The check of 0.2.0 on separate machines

A model that wrote none of the system derived a workload and its own checker from the brief and the manual. 40 servers ran on one machine each, with 200 clients,
44 rounds of 20 s, 100 ms round trips and 1% loss. Four servers had 5 Mbit/s, and four were Byzantine throughout. The other faults were churn, wiped and stale disks,
stalls, partitions, and a power loss on all servers.

| build | read, of 1,143 | verdict | cause |
|---|---|---|---|
| 90bfb88 | 992 | Failed | Repeated requests for rows saturated the slow links, and the wait for a margin of receivers had no bound. Commits took up to 69 s. |
| About 9bff030 | 1,141 | Failed | The polls of 3 of the last 8 rounds lost their quorum. Only a timeout counted as a recent failure, so later leaders waited for no margin. The two messages were read when the run was resumed. |
| 250bf43 | 1,143 | Passed this checker and the lab's | |

The last run allowed 12 rounds to drain instead of 6, and its outside faults came 15 s later. Its messages were delivered within 3 rounds. Commits took about 9 s, and up to 37 s
under faults. **Polls still failed for everybody in 2 of its last 12 rounds.** The margin lapses 4 rounds after a failure, which probably lets Byzantine receivers cause the next one.

## The deadline in detail

This describes commit e3cc622f.

### The deadline for reading

The checker also bounds the time to read. Let s be the first round in which a message and its predecessors are delivered, the
network is healthy, and the recipient is online. While that holds, the message is read by round

> s + 3 + 2 × floor(X / M) + max(1, L)

- Three rounds return the mailbox, reach the next round with polls, and answer them.
- X counts the cells before it in its column, and those in its partner column to which it [gives way](../docs/protocol/schedule.md#choosing-cells), each of which costs 2 rounds. With B other cells to fetch, including receipts and those of groups,
  duplicates and the later cells of senders that have fewer, which [go first](../docs/protocol/schedule.md#choosing-cells),
  X is the least count that Binomial(B, 1/12) exceeds with probability at most 10^-7.
- A sender's first cell to a contact after a start is shown only after that sender's earlier cells. The same deadline applies.
- M counts the recipient's mailboxes.
- L counts the lost or late fetches, at the same probability. The checker excuses a fetch only as often as one of 3 servers, its
  gateway and two leaders, fails, returns or corrupts fetches. That is stricter than the protocol, in which
  [any Byzantine participant](../docs/threat-model.md#availability) can force a retry of a round's polls, and a gateway that alters a
  poll reply costs 2 rounds.

| cells waiting for one mailbox | 1 | 2 | 6 | 30 | 100 | 500 | 5,000 |
|---|---|---|---|---|---|---|---|
| rounds, without faults | 4 | 6 | 14 | 30 | 56 | 158 | 1,052 |

Once at most 6 cells wait, the formula also applies from that round, with all the others as X and an L of at most 5. After an
overflow, each page adds 2 rounds. Restored clients and expired messages have no deadline.

These limits hold while at most 4,096 rows have followed the mail, which is 9 rounds with 5,000 clients online, and for the
[dense passes](../docs/protocol/schedule.md#catching-up) after a long absence. Otherwise the deadline adds one cycle of the mail's level, one of
the next level, and a third if a fetch may be lost, divided by M. With 5,000 clients online and no fault, 6 cells thus have 62 rounds, 30
have 138, and 100 have 296. The [typical times](../docs/protocol/schedule.md#rounds-until-mail-is-read) are far lower.
