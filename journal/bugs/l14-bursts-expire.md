# L14: delivered mail expired while its recipient was online

**Found by** the project's own model of the schedule, and shown on processes by a model that tested release 0.2.0. It is partly fixed.

**Cause.** Windows may not depend on mail, so all clients pay for every pass over old rows. Each row got about 20 and the samples,
while the fullest column of a burst of 511 needs about 55, and that of 5,000 about 450.

**Attempts.** More sweeps cover all rows. The figures are expired cells from `polling::tests`, with 8 seeds and 1.

| full sweeps | mean use of the long budget | of 511, with 20% of replies dropped | of 5,000 |
|---|---|---|---|
| 1 in 11, as before | 24% | 25 to 52 | 751 |
| 1 in 3 | 38% | 0 to 2 | 620 |
| 1 in 2 | 47% | 0 | 542 |
| **6 in 11** | 50% | 0, with 20 seeds | 520 |
| All | 76% | 0 | 291 |

A period of 2 would never read the odd parts of a dropbox that exceeds one window. Sweeping more only after lost replies was
rejected on paper, because an overload would then enlarge itself.

**Test.** `standard_profile_reads_a_burst_of_511_although_a_fifth_of_the_replies_are_dropped`.

**Cost.** With over 200,000 rows, the mean use of the budget of long fetches doubles, and its test's limit rose from 25% to 50%. The
peak stays at 77%. Servers read their whole dropbox in 6 passes of 11 instead of 1. The overload of a mass return lasts 44 hours
instead of 40. None of this was measured on real servers.

## Denser samples

A pass reads one cell of each column, so 18% of a burst of 5,000 shared a sample with another cell and were left to 28 sweeps. A
sample now has 2,606 rows instead of 860, over the same span, and its stride cycles through 333, 337 and 339. Each row is sampled three
times, each time with other rows.

| burst, with 1% of the replies lost and 3 seeds | 5,000 | 6,000 | 7,000 | 8,000 | 10,000 | 20,000 |
|---|---|---|---|---|---|---|
| expired cells | 0 | 0 | 8 to 16 | 104 to 118 | 601 to 679 | 7,336 to 7,469 |

**Test.** `standard_profile_reads_a_burst_of_5000`, which was expected to fail.

**Cost.** With 5,000 clients online, a short window holds 20 rounds instead of 24. A burst of 40 takes a mean of 16.9 rounds instead of
14.5, and the slowest of 200 takes 426 instead of 136. One of 100 takes a median of 358 instead of 113, and one of 400 takes 1,130 instead
of 2,045. The window is shorter only while over 82% of the clients are online, and about 17 to 40 simultaneous cells can then miss
the deadline for reading. Servers read three times as many single rows for samples. With fewer clients
online and over 200,000 rows, a short window has up to 35% more rows. All of this is from the model or calculated. The last cells of 5,000
still need more full sweeps than the 5 of the earlier schedule, so the budget's limit stays at 50%.

| rejected on paper | reason |
|---|---|
| The same rows over three times the span, for about 15,000 cells | Ordinary fetches would lose the shares of 6% of the servers, which still repair, instead of 2%. |
| A larger short window, which keeps 24 rounds | A selector fills its one sharing at 11,113 rows. A second costs each server 3.1 MB a round and each client 6 KB, beyond the tested limits of 14,000 bytes per upload and 80 KB per round. |
| More lanes in that sharing | Polls would need 362 servers instead of 350, and merged sharings 424 dealers instead of 400. |
| Long selectors for every fetch | They take 97% of the budget. |
| The long profile for all, which alone reaches the fixed rate | It takes 60 times the budget. |

## Other samples

Release 0.2.0 promised an ordinary window of 24 rounds, which leaves 860 rows for the sample. Six samples were built and run in the model of
`polling::tests`, with 1% of the replies lost. The table has the most expired cells of 3 seeds, and the median rounds of 41.

| rows, strides | ordinary rounds | part of the dropbox spanned | rounds for 100 | of 5,000 | of 10,000 | of 15,000 | of 20,000 |
|---|---|---|---|---|---|---|---|
| 860, 1,009, as in 0.2.0 | 24 | 20% | 74 | 560 | 2,752 | 5,836 | 9,527 |
| 860, 3,001 | 24 | 60% | 66 | 142 | 943 | 2,367 | 4,164 |
| 860, 4,999 | 24 | 99% | 74 | 133 | 658 | 1,536 | 2,743 |
| **2,606, 333 to 339** | 20 | 20% | 346 | 0 | 683 | 3,412 | 7,505 |
| 2,606, 997 to 1,013 | 20 | 61% | 450 | 0 | 0 | 13 | 411 |
| 2,606, 1,657 to 1,667 | 20 | 100% | 452 | 0 | 0 | 1 | 58 |

Every sample that keeps 24 rounds loses mail from a burst of 5,000, so the shorter window stays. A short window holds 13 passes over each
row, and 12 ordinary ones leave one.

The last two read 10,000 cells, but none reads the 60,480 of the fixed rate. They were not kept. A server answers only if it holds every row of
a fetch, so every ordinary fetch of every client would lose the servers that still repair those rows: by calculation 6% or 10% of them instead
of 2%, beside the 20% that may withhold. That could not be measured with 500 servers.

## Resends without a limit

The sender stopped after two resends. It now resends until a receipt arrives, at intervals that double from the fourth copy on. The
copies of any set of messages thus fall below any reading rate, and a contact that blocks the sender or has not accepted it polls at
most 7 copies in 52 retention periods. Nothing depends on the recipient's choice, which stays hidden. The outbox shows the message as
unconfirmed from its first timeout, which is no later than the expiry of its first copy (`is_receipt_overdue`).

**Tests.** `message_to_a_silent_recipient_is_resent_at_doubling_intervals_until_it_is_confirmed` and
`receipt_is_overdue_from_the_first_timeout_until_it_arrives`. `a_message_without_a_receipt_is_suspended_after_two_resends` asserted that no
further resend follows, and now asserts that one does.

A model that tested this found that the resend of one suspended message lowered the floor below another, which hid their successor for a
retention period. Such a resend now holds the floor only if no later message is backing off
(`resend_of_one_suspended_message_does_not_hide_the_successor_of_another`).

**Cost.** Up to 7 copies instead of 3 in the first 52 periods, and 16 scans of all conversations per period.

## Later

[Strided windows](../strided-windows.md) and [sweeps](../sweeps.md) replaced this schedule. Mail beyond 6 cells per round for a whole retention period
cannot be read at a fixed rate, so it needs a sender that returns
(`recipient_names_the_sender_of_a_burst_beyond_its_polls_and_resends_deliver_the_rest`).

The lab's seed 1914 is not this bug. A partition, an absence and outages leave its recipient no pass within a retention of 9 rounds, and
its sender is restored without the message. Seed 1346 lost no message in 12 runs.

## A further attempt

A model made it. L14 remains open. The figures are from `qpost-lab model-reading --seed 1`.

With 1% of the fetches lost, 327 cells of a burst of 40,000 expired, and without losses 49. One lost reply with all sums overflows the mailbox, and the pages
of that search ranked below the whole backlog. Its cells were thus found after most of their scans. A search of up to three blocks now precedes the median sender of a
large backlog, and still follows smaller senders.

| change | expired of 40,000, one burst among 5,000 clients | of five bursts of 10,000 among 50,000 | price |
|---|---|---|---|
| None | 327 | 4 | |
| A pass counts as scanned only after both parts of a reply. Rejected. | 306 | 4 | With 20% lost, a burst of 100 among 50,000 clients takes 289 rounds instead of 144. |
| **Short searches go first.** | 127 | 2 | 95% of 10,000 cells among 50,000 clients take 2,721 rounds instead of 2,519. |

The first was a wrong guess: a repeated fetch has one part, so it seemed to lose half of the last scans.

Two causes remain. Neither has a proof that no fix exists, so neither is a limit.

| cause | what would remove it |
|---|---|
| A row has 12 scans, and only one in the last 60% of its life. Cells of one column can share it. | More entries in every window, for a calculated 3 MB per server and round in the reference network |
| A search of everybody costs 46 polls per line with 50,000 clients, and a line expires every 6. | [Copies of the mailbox](../sweeps.md#what-remains). Shorter tags do not suffice: by calculation, 15 bits are best, and leave about 27 polls. |

A group's members are told of expired texts, but send no receipts, so no writer resends them.

## Routine sweeps

A model built the option that [was rejected for its bytes](../sweeps.md#what-remains): sweeps by all clients. It removes the first cause up to
about two thirds of the fixed rate. L14 remains open.

Each mailbox requests the rows of the last two levels at stride 211 in every pass, and servers admit a rotating part of the requests. The table has
the expired cells of one burst in the reading model: 500 servers, 5,000 online clients, 200 cells per round from strangers, 1% of the fetches lost,
and rows kept for 10,862 rounds. The fixed rate reads 65,172 in that time. Each number is one seed.

| passes with a sweep | 40,000 | 45,000 | 50,000 | 55,000 | 58,000 |
|---|---|---|---|---|---|
| None, as before | 155 | | | | |
| Every fifth | 4 | | 895 | 4,228 | |
| Those that a quarter of the long budget admits | 0, 2, 6 | 2 | | | |
| Every second | 0 | | 79 | | |
| **Those that half of it admits** | 0, 0, 0 | | 6 | | |
| All | | | 0 | | 910 |

No share reaches the fixed rate. Half of the budget is the least that was tried with several seeds and read the known burst. Sweeps in all passes
would leave no short fetch, and a poll leader may defer any long one.

**Test.** `cells_of_one_column_that_share_their_last_scan_are_read_by_routine_sweeps`, whose control has no budget for them.

**Cost.** With a full dropbox, `qpost plan` gives a server of the reference network 22.6 MB per round instead of 19.7, and the busiest 25.4 instead of 22.0.
The large network has 151 instead of 149. A client has the same bytes.
A server also reads a 211th of its old rows and its whole table in each round, as it did whenever a client had returned. A fetch with a sweep scans
2.6 times the entries. A mailbox requests none after a failed fetch, so an outage adds no work. The figures are calculated, and no run on real
servers had enough rows. The large network's budget admits a calculated 1% of the requests, so it gains little.

## The bound of the search

The second cause cannot be removed while the mailbox and the pages keep their format. A model wrote this proof, and another has checked its steps and figures.

Let N cells come from uniformly random entries among the S × A of S senders in an absence of A rounds, and let rows be kept for R rounds.

1. All that the mailbox says about them is its 1,254 sums of 31 bits, so B = 38,874 bits. Later replies repeat those.
2. Otherwise a client learns whether an entry is its own only from that entry's tag, which is pseudorandom, or from its cell. A poll returns 1,122
   elements, so it tests at most that many entries.
3. All of those rows have expired R rounds after the return. By then 6R polls have tested at most the fraction f = 6,732 R / (S A) of the entries.
4. Fix a value of the sums, and so the client's strategy. Its untested entries stay uniform whatever it has seen, so it tests all N with a
   probability of at most f^N. Summing over the 2^B values, any client reads all N cells with a probability of at most 2^B f^N.

With S = 50,000, A = 4,320 and R = 10,862, f is 0.34. Every client then loses cells from N = 25,000 on, which is 38% of the fixed rate. The
real one does from about 620, since it decodes only 512 cells from the sums, and the first lines expire earlier. With S = 5,000, f exceeds 1, and the
bound says nothing.

The bound is one of this format. Copies of the mailbox would raise B with the absence, and so escape it. They change the shared state that servers store
and reshare, and were not built.

The bound does not make L14 a limit. It covers neither the reference network nor the backlogs between 620 and 25,000 cells.

## Partitions, samples and merged gaps

A model built these, and another reviewed the servers' part of the partitions without an objection. L14 remains open. The figures are from the reading
model, with 1% of the fetches lost and one seed each.

| 50,000 clients, cells of strangers in 3 days away | expired before | now | rounds until the last |
|---|---|---|---|
| 700, spread evenly | Most | 0 | 146 |
| 3,000, likewise | Not run | 0 | 1,026 |
| 3,400, likewise | Not run | 769 | |
| 700 in one commit | 662, with partitions alone | 0 | 1,928 |
| 6,000 in six hours | Not run | 0 | 6,548 |

`qpost-lab model-reading` lost none of 3,200 such cells in 5 trials, and none of 5 online bursts of 10,000, of which 2 expired before.

**Partitions.** The proof above shows that, from 25,000 cells on, the servers must keep more about an absent client. No other fix was found for fewer. They now keep
[seven sets of sums](../../docs/protocol/sender-table.md#partitions), and each commit delivers to one. The product of the delivery thus stays the same, and
the others need only a linear reshare. They are part of the one result of a commit, so tags, recovery and restarts cover them. A mailbox of 0.4.0 becomes
the first partition, and a client's snapshot only gains elements, so no stored format has a new version.

**Samples.** A burst in one commit overflows its partition, and a search from the oldest line never reached it. A search that is slower than expiry now
reads 24 pages of each block, and then first the blocks with over three times the mean density of matches.

**Merged gaps.** At 200 cells per round, a gap arises every four rounds, and the seventeenth merged two without their sums. Every page then needed two
readings. Consecutive gaps now add their sums. With 5,000 clients, a burst of 55,000 needs 2,591 polls of pages instead of 5,154, and 324 cells expire
instead of 1,271.

**Tests.** `none_of_700_cells_of_strangers_expires_after_3_days_among_50000_clients`, which was expected to fail, the same with 3,000,
`burst_of_one_commit_is_located_by_samples_after_3_days_among_50000_clients` and `consecutive_gaps_keep_their_sums_when_they_are_merged`. The tests in
the files `partitions.rs` of `qpost-mpc` and `qpost-server` force partitions on small networks. [One network](#partitions-on-real-processes) has run them on real processes.

**Cost.** It is calculated by `qpost plan`. Networks of up to 6,552 clients, and those with too few servers, pay and gain nothing. The others store and fsync seven times the shares of the
mailboxes, which is 10 MB per server with 1,000 servers and 50,000 clients. A client's backlog grows by 35 KB per mailbox.

| servers, clients | MB per server and round | with narrow lanes | KB per client and round |
|---|---|---|---|
| 100, 10,000 | 191 instead of 179 | 351 instead of 205 | 69 instead of 66 |
| 500, 6,553 | 30.9 instead of 29.2 | 55.5 instead of 33.5 | 72 instead of 70 |
| 500, 20,000 | 98 instead of 93 | 169 instead of 104 | 94 instead of 92 |
| 1,000, 50,000 | 170 instead of 164 | 265 instead of 183 | 114 instead of 112 |

A failed attempt causes 64 rounds with narrow lanes, so such a network needs that reserve on its links.

| not kept | why |
|---|---|
| A partition for each 512 cells of the fixed rate, which is 127 | By extrapolation, 300 MB per round in the large network, and 1.9 GB with narrow lanes |
| Copies that are reshared in turn, or published under a pad | The first needs a set of holders for each copy in the ledger, and the second a pad that servers can compute for an absent client. Neither was built. |
| Hints to recent recipients in a sender's dummy entries | A colluding recipient would see when that sender writes to others. |
| All returning clients download the tags. | A calculated 860 MB after 3 days, with or without mail |
| The cell of the fullest residue of a sweep goes first (built) | 5 cells of 50,000 expired instead of 11, but 5 of a slower burst of 55,000 instead of 2. |

The bound of the search now applies only to networks without partitions. With seven, B is 272,118 bits, and the bound exceeds the fixed rate. No
proof covers their backlogs from 3,400 cells on.

A further model reviewed the client's part. It found no loss and no dependence on mail, and these weaknesses:

- A partition that does not decode is dropped, although the search could complete it. Its difference also includes up to 28 rounds on each side of the absence.
- After an upgrade, a rollback, or a merge and a new split within one absence, a partition's previous reading is zero or stale. A term can then be negative, or
  the sum of two cells. That costs a junk poll and the search of one sender, whose residual stays nonzero. It was not changed.
- Colluders can make blocks dense, and so take the search from the oldest lines. They could always add cells to it.

## More routine sweeps

A model raised their part of the long budget from a half to three quarters. The table has the expired cells of one burst among 5,000 clients, with rows kept for
10,862 rounds. Each number is one seed.

| part of the budget | 50,000 at 200 per round | 52,000 and 53,000 | 55,000 | 58,000 at 100 per round | 60,000 |
|---|---|---|---|---|---|
| A half | 1, 8 | | 324 | 189 | |
| **Three quarters** | 0, 0, 0 | 4 and 1 | 70 | 16 | |
| All | | | | | 32 |

Even the whole budget does not reach the fixed rate of 65,172, and it would leave no short fetch. No proof shows that the rest must expire.

**Test.** `one_mailbox_reads_a_burst_of_50000`. The test of the admission now expects 23 of 33 routine sweeps instead of 13 of 23.
Another model reviewed the change and that test without an objection.

**Cost.** By `qpost plan`, a server of the reference network sends 24.3 MB per round instead of 23.1 once its dropbox is full, and its long scans take half as
much time again. The costs of the partitions above precede this change.

## Partitions on real processes

A model ran the smallest network that has them, with 75 servers and 6,553 mailboxes, on loopback. It used a development build on about 6 shared cores, and four clients with one mailbox each.

| run | healthy | after 22 servers were killed |
|---|---|---|
| Rounds of 60 s, declared uplinks of 1 Gbit/s | Four texts were read after 2.5 to 3.5 rounds. | Four were read after 3.5 to 4.5 rounds. A shuffle took about two rounds. |
| Rounds of 40 s, the default uplink | Every second round committed, and four texts took 5.8 to 6.8 rounds. | One commit followed. The script then ended the run for lack of memory, before any read. |

Each ran once. No mailbox overflowed, so clients decoded replies with partitions, but subtracted none from an overflow. That still has tests only in the model.

**Cost in an outage.** A server's stored result grew from 18 MB to 58 MB, which means 4 lanes instead of 13, and all processes together from 28 GB to 58 GB. By calculation, each survivor then deals 760 MB per shuffle
for the mailboxes, instead of 110 MB without partitions. That exceeds the 627 MiB by which orders limit the capacity, since `derive_capacity_limit` counts one partition. A restart with 74 servers, t = 20 and 7,000 mailboxes
needs a calculated 500 MB, with the 6 lanes that a shuffle has there. Merging the partitions in an outage would avoid that cost. It was not built, since every absent client would then lose what they prevent from expiring.
