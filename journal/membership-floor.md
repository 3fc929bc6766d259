# Sleeping servers and the membership floor

A model did this work, and another model reviewed it. Counts are for 500 servers with t = 100, and are calculated unless they say otherwise.

## The problem

A member that missed 5 commits was removed. If 9 of 30 were removed and 7 others then failed, the return of the 9 did not help: the 14
running members could not decide their joins (H179). Two groups that alternate without overlap stopped the network in the same way.

The first guess was that the consensus quorum is the only obstacle. There were five. Let A be the 150 servers that return, B the 150
that stop at that moment, and C the other 200.

## 1. The consensus quorum

| option | result |
|---|---|
| Remove nobody | Every lasting loss counts forever, so a slow decline needs a restart. |
| A floor of 4t + 1 = 401 | C and 51 of A are 251 of the required 268. |
| **A floor of over 90% of the peak, 451** | C and 101 of A are exactly the required 301. A test checks the sizes from 5 to 1,000. |

The cost is that the loss of 40% within a day needs a restart instead of an order.

| first rule | what was wrong | rule now |
|---|---|---|
| The peak counts active members. | Alternating groups never have over 350, so the floor fell to 316 after a day. | It counts the servers of 5 consecutive commits. |
| Every join replaces an inactive member. | The 49 removed servers of A replaced the 101 that had just returned. | Below the peak, no join replaces a silent member. |
| The longest absence is removed first. | Churn during one night filled the floor with dead servers, in place of A. | The shortest is removed first. |
| Any silent member above the floor is removed. | A successor that started before its predecessor stopped displaced a member of A, and the dead predecessor stayed. | A kept group stays for a day. |

### Growth during a turn

Joins beyond the peak still replace silent members. Let the peak be 1, let 0.3 stop, and let J newcomers join. The ledger is the same whether the 0.3 sleep or are
lost, so any rule keeps the same k of them in both cases, and has 0.7 + J + k members.

| case | what must include two thirds of the members | condition |
|---|---|---|
| They sleep, and return as 30% of all 1 + J stop. | 0.4 + 0.7 J + k | k > 0.2 - 0.1 J |
| They are lost, and further failures leave 70% of the peak. | 0.7 | k < 0.35 - J |

From J = 1/6 on, no k meets both, so that is a limit. The rule of 0.4.0 has k = 0.3 - J from J = 0.1 on, and meets the first up to J = 1/9. Groups of 20% never stop the rounds in this way.

Between those values the members now [exceed the peak](bugs/H231-growth-during-a-turn.md) by up to 5%. Every replacement of a lost 30% can pass through that
range, and raise t by up to 5% for good. With 500 servers, a round would then need 347 of the 350 survivors of the next outage, and wide lanes would need nearly every server.

## 2. The chain

Absent signers had half the weight, and at most 99 stayed in the set. C and those had 499 of the required 500.

Equal weights fixed that, but failed an existing test, in which 2 of 10 servers are absent and 2 others are wiped. Half weights now apply
only where every consensus quorum can still certify.

A returning signer also erased a key that the pending set listed again. It now keeps that key, and another handover follows.

## 3. The mailboxes and the latest bodies

Only C holds them. 2t shares determine them, but t Byzantine holders can add a codeword that is zero at the other t, so no number of lanes
lets syndromes verify them. With the floor alone, 14 simulated servers stopped with "only 6 live servers hold the mailboxes, and 7 are needed".

| option | result |
|---|---|
| Wait for a commit with both groups | Helps only with graceful stops. |
| Fewer surplus dealers | About 50 Byzantine holders could alter mailboxes undetected. |
| Reset the mailboxes | Every absent client would search the sender table after each change, and mail could expire. |
| Give absent members seeded shares | No check covers those shares, so one dealer controls the errors of 100 honest holders. |
| **Shared keys and tags** | Every error is detected with D + 1 holders. Built. |

Opening the key for the check would be cheaper, but leaves no tag for a retry. One tag per mailbox would need a second scheme for the
bodies. A square needs about 8 times the root of the number of sharings, and serves both.

## 4. Saved submissions

Those of the last epoch have only C as key holders, and wait for B. They are not lost, but each held up its sender's later mail until
the resend after 10 commits. A commit without an epoch's input quorum now has them resent at once. Tags would need the clients' help,
and larger uploads in every round.

## 5. The monitor

It counted the absent members as available while their peers still reported newly failed ones, and it saw a loss only in the size of the membership.

## Measurements

With 10 simulated servers and rounds of 10 s, 14 changes at steps of 0.2 s through the shuffle were each followed by a commit within 1.8
rounds. A text that was queued one round after the change was read 4.1 to 6.3 rounds after the change.

The scenario `sleep-turns` ran on real processes on one shared machine, at saturated load, with a prefilled dropbox and `--steady-repair`. Each row is one run.

| servers, clients | rounds committed | read | rounds from a change until each recipient read | checker |
|---|---|---|---|---|
| 30, 30 | 56 of 56 | 1,571 of 1,571 | Not measured | Passed, before it had `resumption` |
| 100, 60, before the changes below | No abort after any change | 3,280 of 3,280 | Medians 5 to 7, at most 8 | 25 times `resumption`, and twice [H230](bugs/h230-resend-after-late-delivery.md) |
| 100, 60 | 55 of 56 | 3,280 of 3,280 | Medians 4 to 5, at most 8 | 3 times `resumption` (H232) |

Four changes lie between the last two rows, and were not measured apart. A client asks for the status after an unsaved submission. The joins
of returning servers start no epoch before the next commit. A stranded epoch can end after one round. A kept chain key signs after a quarter of a
round instead of two.

In the last run, tags took 26 KB of a server's 2.3 MB per round.

### H232

In simulations, late readers waited for the resend of a stranded predecessor. Two of the three
in the last run had none: each waited 5 or 8 rounds after the delivery of a sender's first message to it, and that sender had a stranded
submission for somebody else. After [whole rows](whole-rows.md), three simulations with 30 servers and 60 clients took at most 5 rounds, but they
had only about 150 messages each.

Three saturated simulations of that size then ran at 8d4a0855, with about 3,200 messages each. Two passed, and the third had one late recipient, whose first new mail was stranded.

| round | event |
|---|---|
| 35.86 | The turn changes, just after the messages were saved. |
| 36 and 37 | Rounds commit, but the fetches of rounds 35 and 36 name the stranded epoch, and get no mailbox. |
| 38 | The first mailbox reply tells the senders to resend. |
| 39 and 40 | The messages are saved again, and delivered. |
| 42 | They are read. |

A test with 10 servers now reproduces the delay. A fix would have senders resend as soon as they see an epoch that strands their submission, which could save a round. It was not built.

## The rules in detail

This describes commit e3cc622f.

### Recovery from few holders

If 150 absent servers return as another 150 stop, 200 holders of the latest commit remain. They determine its mailboxes and bodies, but are
too few for syndromes. A commit that would not keep a dealer quorum without 30% of the servers therefore has *tags*, which take two small
layers ([authentication.rs](../crates/qpost-mpc/src/publish/authentication.rs)). The sharings of each result form a square. A tag is the
lane-wise inner product of one of 4 random keys with a row of the square, or with a key. Keys and tags stay shared.

An attempt without a dealer quorum of holders first reshares the result, its keys and its tags from D + 1 of them, and verifies only the degrees.
It then recomputes the tags, and opens a secret random multiple of a random combination of the differences. Any error fails the attempt,
whatever the mail is. If too few servers have the commit's rows to repair them, the attempt also publishes the recovered bodies.

The dealer of an error is not identified, so a Byzantine holder can make the rounds wait until a dealer quorum has returned.

The pending submissions of the earlier epoch have no tags, and wait for its key holders. Mailbox replies tell their senders to resend at once.

### The membership floor

A member that has missed 5 commits is *silent*. Only members vote, so a removed server cannot end a stall by returning. A commit
therefore removes silent members, the latest first, only down to the *floor*, which is just over 90% of the *peak*
([floor.rs](../crates/qpost-server/src/ledger/floor.rs)). Of 500 servers, 451 stay members, and any 350 include the 301 that
decide a block.

The peak is the most servers that took part in any 5 consecutive commits of the last day. A day has at least 1,440 commits, and at
most a retention period. Groups that alternate daily renew the peak at each change. Once the floor has kept a group of up to 30%, no commit removes
its members within a day.

| event | effect |
|---|---|
| A notice of departure | The member is inactive. It is removed at once if over 20% are inactive, and the floor allows that. |
| A join | It replaces an inactive member, the longest absent last. Below the peak, only a new server does, and never a silent member. |
| A revocation | The floor does not apply. |
| An order that sets `min_threshold` to t or less | It resets the peak, and removes the silent members that have signed nothing since the latest commit. |
| A restart | It resets the peak. |

The floor [has a cost](../docs/organizer.md#shrinkage): losses within a day add up, since the quorum of a block stays above 60% of the peak.

## Its cost for an organizer

This describes commit e3cc622f.

### Shrinkage

The privacy threshold t rises with the membership, and falls only by your signature. A round needs over two thirds of the
members, and of 5t. So even a network that shrinks slowly stops once it has lost a third of its peak size, or 40% below 55 servers. The status warns from 10% on, and names the order to submit:
`network set-parameters --min-threshold T`. The threshold then becomes the largest of T, 20% of the members, and the members of
the largest operator, without those that the order removes as gone. The status names the servers that large operators must stop
first, unless too few would remain. Wait 25 rounds after that, since a stopped server counts until the ledger has noticed. If an operator
has kept the threshold from falling, `submit` fails and names it: the order's other values apply, and the threshold needs a new order. The order also takes effect while rounds are stalled, if more than two thirds of the members run: submit it at
least 6 rounds after the last commit, so that the ledger knows which servers are gone. Otherwise
[restart the network](../docs/restart.md).

Servers that are off for the night look like servers that are gone. So that they can end a stall when they return, over 90% of the last
day's servers [stay members](../docs/protocol/ledger.md#the-membership-floor). The cost is that losses within a day add up, and that
40% of them need a restart:

| loss of 500 servers | remedy | without that floor |
|---|---|---|
| Groups of 150 alternate daily | None | Stalls |
| 100, and 8 rounds later 80 | The order | The order |
| 100, and 8 rounds later 100 | **A restart** | The order |
| A decline to 290 within hours | **A restart** | The order |
| Either of those two, over days | The order | The order |
| Steady churn | None | None |

Add servers while no group is off, or at most a tenth during one turn. Further ones take the places of sleeping members, so that the next change of turn can
stop the rounds until its group returns.

Such a restart discards no mail that [enough survivors hold](../docs/restart.md#what-is-kept). You avoid it by submitting the order while the
status still warns. Any order with `--min-threshold` at or below t removes the absent members, so submit it only if they are gone for good.

## The scenario

This describes commit e3cc622f.

### Sleeping servers

```sh
qpost-lab workload --scenario sleep-turns --servers 30 --clients 60 --seed 1 --output W &&
    qpost-lab run --workload W --dir D --round-seconds 8 --prefill-days 0.1 --steady-repair --history H --report R
```

Three groups of 30% take five turns of 7 to 13 rounds, and an epoch has 10. Each group is killed, paused or stopped just before the
previous one returns, at a random time of the round.
