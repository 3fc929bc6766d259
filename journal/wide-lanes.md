# A cheaper write path for a healthy network

*Written by a model. Another model reviewed each design and its code.* The rules are in [quorums.md](../docs/protocol/quorums.md#wide-lanes) and
[round.md](../docs/protocol/round.md#5-deliver). [write-path-prototypes.md](write-path-prototypes.md) has what was not built.

## Problem

From the preparation to the rows, `qpost plan` had 9.0 of a server's 26 MB with 500 servers and 5,000 clients, and 72 of 235 with 1,000 and 50,000.
Every step was sized for 70% of the servers. Since the [sender table](sender-table.md), 2.7 of those 9 MB were the mailboxes, which passed through two layers in every round.

## Each change by itself

MB per mean server. The first column is measured in memory by the ignored test `measures_wide_lanes`, whose rounds compute their own permutations and end
before the rows. Bytes are deterministic, so each is one run. The others are from the cost model.

| change | 200 servers, 2,000 cells | 500, 5,000 | 1,000, 50,000 | price |
|---|---|---|---|---|
| 90 lanes for products | -1.47 | -1.12 | -11.7 | 379 dealers instead of 349 |
| 92 lanes for the stored mailboxes | -0.86 | -0.96 | -5.3 | A commit quorum of 428. A restart needs 252 holders instead of 235. |
| Mailboxes kept in place, with those lanes | -0.61 in such a round | -0.53 | -2.5 | A newcomer waits up to 8 rounds for shares. |
| Merged digits, with narrow lanes | 0, modelled | 0 | -4.9 | One more syndrome in the first stage's check |
| Merged digits, with wide lanes | 0, modelled | -0.31 | -3.0 | |
| Cell identifiers only for servers without the nonces | -0.05, on processes | -0.13 | -1.3 | None. It also saves an exchange. |
| One layer for the bodies and the mailboxes | 0 | 0 | 0 | Dealings of 2.6 MB in memory instead of 1.4, calculated. It saves two exchanges. |
| **All** | 7.63 to 4.76, without the identifiers | **9.0 to 6.4** | **72 to 47** | |

The digits' dealers also deal the previous mailboxes, so merging pays at 200 servers only in the rounds that keep those.

On 200 processes with 2,000 clients, the input, the first stage, the addresses, the results and the rows measured 744, 1,111, 267, 1,984 and 977 KB.
The plan had 760, 1,090, 287, 1,980 and 986. Other work on the machine overloaded the last rounds of that run, and it was stopped before it had drained.

These are simulations of 100 servers on links of 20 Mbit/s, or 5 for a tenth, with 100 ms and 1% loss. Each is one seed, and all promises held.

| | before | after |
|---|---|---|
| Write path with 300 clients and 10% churn an hour, MB of the mean and the busiest server | 2.63, 2.92 | 1.86, 2.09 |
| Median seconds to the commit | 6.35 | 5.05 |
| Seconds if a fifth is killed 1.8 or 3.6 s after the deadline, with 100 clients | 11.8, 12.0 | 9.5, 10.9 |

The wide attempt fails in both of those kills, and the old one did not. It fails at once, so the retry still commits sooner. The columns also differ in
changes to the transport. Servers that lose power close no connection, which adds a timeout, and that was not measured.

With 200 servers and 300 clients on those links, and 30% churn an hour, all 14 rounds committed in one attempt. The same five steps measured 880 KB, and the
plan for wide lanes had 860. Whether 500 servers on real links keep their spares was not measured here.

## Decisions

| question | chosen | rejected |
|---|---|---|
| How many lanes | One tier, 90 | A count that follows the fast servers. With a tenth light it would be 98, which saves another 0.08 MB, and nothing at 200 servers. 100 would save 0.14 and 0.33, but need 449 fast servers. |
| The retry's permutations | The last preparation of each batch has the narrow grid, and [now](power-loss.md) the last two. It is used in its turn, so none is wasted, and that round costs 0.5 MB more. | A wide grid under narrow lanes needs two tiles, about 2 MB more. Computing them in the retry adds 13 layers. |
| The preparation's own lanes | Wide | With narrow ones, the second stage's matrices need twice the sharings, which cancels the first stage's gain. |
| The evidence | One flag in the commit, and a countdown on the ledger | Counting the receivers of the layers. A leader omits up to 23 timely servers by choice, so a narrow network would never qualify. |
| A doomed attempt | It fails in the first layer with too few receivers. | Otherwise it runs to its end, and then waits for announcements. |
| When to keep the mailboxes | While their holders alone leave the 50 spares | Restoring single holders costs 0.1 MB each, so five cost a reshare. |

## Whether they hold

The [reference run](large-runs.md) lost them to lagging servers, of which 21 may be light beside the 50 slow ones. Both rules for a lag were replayed on the late servers in
its leaders' traces, without the attempts that had 100 or more late.

| rule | lagging servers with fast links, at most | rounds of 39 with over 21 |
|---|---|---|
| Late for two steps, counted for 8 rounds | 51 | 27 |
| Late for three steps, counted for 2 rounds unless it repeats | 13 | 0 |

The first row matches a server's log of that run, so pauses, which the traces omit, added little. The rounds had narrow lanes, whose leaders leave out more servers.

## The fallback causes no other

| case | test in `wide_lanes.rs` |
|---|---|
| A fifth crashes during a wide attempt. There is one retry, and no attempt computes permutations. | `crash_of_a_fifth_during_a_wide_attempt_costs_one_retry_and_no_preparation` |
| A fifth enters every first attempt, and then stays silent. Every round commits, and only the first needs a retry. | `byzantine_fifth_fails_only_the_first_of_the_attempts_that_it_attacks` |
| The same for 70 rounds, with retries in rounds 0 and 65 | `byzantine_fifth_fails_one_attempt_in_65_rounds`, which is ignored |

Byzantine servers can keep a network narrow for good, which then costs what it did before. Each return to narrow lanes also discards up to 10 wide preparations.

## Wrong guesses

- The first design stored the mailboxes with 97 lanes and a commit quorum of 422. That kept the margin for withholders, but the review found that the crash of a
  random 30% would leave too few of exactly 422 holders with a probability of 62%. The quorum now covers that too.
- The failed wide attempt was kept out of the count for robust attempts, but still counted toward fewer stored lanes. One Byzantine leader would then have
  caused what had needed two failures.
- [write-path.md](write-path.md) rejected adding in place because of late servers, and it also seemed to end the refreshing of shares. The new sums are a
  fresh sharing of every mailbox, so they refresh it.
- The Byzantine servers of the tests at first announced truthfully that they lagged. They were then light, so the lanes stayed narrow, and nothing tested the return.
- Merged digits were expected to save 0.3 MB at any size. With narrow lanes and 5,000 clients, their further dealers cost as much for the previous mailboxes.
- The view test failed with 54 and 55 servers, also before these changes. The test of products opens masked lanes, which entered the transcript, so each run drew
  other coins. That is no leak, and the usual 25 servers have a single lane there. The transcript now has only the sums. The test also counted those lanes once for each of
  the coalition's 11 servers, and so took them for biased.

## The rules in detail

This describes commit e3cc622f.

### Wide lanes

From 55 servers on, preparations and shuffles use more lanes while a tenth of the servers are spare
([wide.rs](../crates/qpost-protocol/src/parameters/quorums/wide.rs)).

| with 500 servers | narrow | wide |
|---|---|---|
| Lanes of a product, and its dealers | 75, 349 | 90, 379 |
| Lanes of a checked product | 25 | 40 |
| Lanes of the stored bodies | 75 | 90 |
| Lanes of the mailboxes, and the holders that reshare or read them | 57, 257 and 272 | 92, 292 |
| Commit quorum | 382 to 385 | 428 |
| Withholders and lost disks that the mailboxes survive | 125 | 136 |

The holders of either commit keep the mailboxes after the crash of a random 30%.

A shuffle is wide if all of these hold. Each server derives that from the ledger and the manifest.

- It is the first attempt of the round after the latest commit, and is not robust.
- It has 50 spare servers: 478 participants, of which 429 are not light.
- The last 8 commits had those spares, and needed one attempt each.
- No attempt that the ledger allowed to be wide has failed within 64 commits.

A wide attempt fails as soon as a layer has under 428 receivers. Its failure does not count toward robust attempts,
unless it has found wrong shares, nor toward fewer stored lanes. The retry is an ordinary narrow attempt, and has a
[preparation](../docs/protocol/round.md#the-preparation). Timeouts and frame limits are those of narrow lanes.

51 Byzantine servers can therefore keep the lanes narrow, and 73 can fail one more attempt in every 65 rounds. So can one that leads a wide attempt.
