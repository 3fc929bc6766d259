# Rounds that wait only for quorums

Notation as in [reshare-checks.md](reshare-checks.md). The rules are in [computation](../docs/protocol/computation.md) and
[disputes](../docs/protocol/computation.md#disputes).

## The problem

In 0.1.0 about 50 barriers lay between the deadline and the commit, and each waited for every server. Among 250,000 pairs of
servers some always have a retransmission timeout, so 0.5% packet loss overran the round at 500 servers. Shorter timeouts made it
worse, because a server that missed one barrier left the attempt.

## Options

| option | verdict |
|---|---|
| Shorter timeouts under the old barriers | Each barrier removes servers, until the quorum is lost. |
| Asynchronous verifiable sharing and a common subset (on paper) | Needs no leader, but bivariate sharings and n agreements for each reshare. |
| A coin from shared randomness, which saves the reports (on paper) | Unsound. A dealer knows it before a late receiver has its dealing. |
| **A leader decides from reports, and the coin is the Merkle root of their nonces** | Four hops. A late server skips one layer. |
| Keep a dealer set for each [slice](sliced-reshares.md) | Each slice needs its own spares and its own quorum. |
| **One rotating dealer set for each layer, with reserves** | One quorum. The bytes are even over several layers, but not within one. |
| Pull dealings under a one-time key (on paper) | Needs a key exchange, and the same again for reports, decisions and manifests. |
| **Pull the connection's encrypted records, and tunnel unconnectable pairs** | Covers every topic, and needs no new cryptography. |

Witnesses, the second coin and [merged sources](merged-reshares.md) were deleted.

## Review of the design

The design was read against the invariants before it was built, and the code was then read again. Both readers were language
models. Nothing here is proved, and no cryptographer has reviewed it.

| flaw in the design | fix |
|---|---|
| One mask for each dealer and repetition is too few if the leader forks the coin. At l = 1 there are t + 1 honest masks for 4t openings. | The number of masks follows from the number of servers. |
| A mask whose weight is a product of challenges gets the weight zero after 2^29 trial coins. | Each mask has its own weight. |
| Screening at a dealer's point would open an honest dealer's shares of the factors. | Only the masked difference is opened. |
| A leader that influences the ledger's coin can appoint its successor. | The first attempt ranks by a public hash, and only retries by the coin. |
| Excluding an accuser together with the accused lets t Byzantine servers remove t honest ones. | Only a conviction excludes. |
| A late server cannot follow the correction of clients' sharings. | The flags are opened to all participants. |

| flaw in the first implementation | fix |
|---|---|
| Dealings were signed with the attempt, not the transcript. A leader could relay them across a fork, and learn their keys from the complaints. | They are signed with the transcript. |
| The correction's own layer opened syndromes before conflicting shares were erased, which revealed the difference of a copied client's sharings. | It opens none. |
| A leader could confirm a decision to some servers and replace it for others. Both groups then opened values under the same masks. | A server either endorses the first decision or joins the second check. |
| A manifest could name new members whose joining had raised t, under the old threshold. | Such a manifest is refused. |

The first three of these have a regression test.

## Measurements

All are from the [simulator](simulation.md), with one run of 3 to 8 rounds each. Unless stated otherwise, rounds last 60 s and round
trips 100 ms, links have 4 Mbit/s (1 for a tenth), and processor time is modelled. Times are seconds from the deadline to the commit.

**Loss.** 100 servers and 200 clients. The gain includes the new pipelines, which have fewer exchanges.

| median (worst) at a loss of | 0 | 0.5% | 1% | 2% |
|---|---|---|---|---|
| 0.1.0 | 16.1 (16.4) | 23.2 (24.2) | 27.1 (28.6) | 32.4 (41.6) |
| Layers | 8.7 (8.7) | 10.2 (10.3) | 10.8 (11.1) | 11.5 (11.7) |

**Faults.** The same size, with 1% loss.

| median (worst) | first version | final version |
|---|---|---|
| 20% killed during a round, and restarted two rounds later | 27.6 (67), and one round without a commit | 11.0 (13.1) |
| 20% stopped for 1.5 s of every 3, and 1% of pairs unconnected | 47 (58) | 23.9 (25.0) |

**Each mechanism's own gain.** 50 servers and 50 clients, on an intermediate version with one mechanism disabled.

| mechanism | conditions | median with | median without | MB that the median server sends per round, with and without |
|---|---|---|---|---|
| Tunnels | 1% loss, 1% of pairs unconnected | 7.9 | 75.7, and one round without a commit | 2.5, 3.0 |
| Light servers | 1% loss | 7.6 | 9.6 | 2.5, 3.0 |
| Pulls | 1% loss | 7.6 | 7.2 | 2.5, 2.3 |
| Pulls | 5% loss | 10.0 | 10.9 | 2.6, 2.2 |
| Low priority for rows and replies | 1% loss | 7.6 | 7.4 | 2.5, 2.5 |

Pulls and priorities gain nothing at this size and 1% loss. A receiver among 500 servers needs ten times as many dealings, so pulls
should matter more there. That comparison was not run.

**Stalls and deviations.** 40 servers, without bandwidth limits or processor time. Every message was read within 4 rounds.

| conditions | round | median (worst) |
|---|---|---|
| 8 stopped for 350 ms of every 360, with 20 ms round trips | 6 s | 0.7 (1.3) |
| 8 each omit their dealings to one receiver, and send no checks, votes, rows or replies | 20 s | 4.4 (4.5), in one attempt |
| The same, and 2 others are down | 20 s | 8.9 (10.4), in three attempts |

## What went wrong on the way

The first version was fast with loss, but not with faults:

- The quorum of holders was the intersection over all layers, so each stalled server counted against it for the whole round. Only
  the last two layers need common receivers.
- Servers gave up on a leader sooner than the leader gave up on its stragglers.
- The first retry was robust, and took 53 s. A crash is far more common than a cheater, so it now takes two failures.
- On slow links, reports queued behind rows and replies. Those now have a lower priority.

On 125 machines with 500 servers and 5,000 clients, the next version committed after 16.6, 20.3 and 44 s, and then not at all. Each remedy for a late
message added traffic when the cause was congestion: pulls of data that was only queued, reserve dealers, and retries. The pacer also
exceeded the link's rate under a backlog. A server with a busy link now does none of the three, and a bulk backlog does not raise the rate.

## Review of the cheaper computation

A language model that had written none of it read the changes of the [write path](write-path.md) and the [read path](read-path.md), and
derived their arguments again. It assumed t deviating servers with clients of their own, including leaders and gateways. This is no proof.

It found no opened value, failure or size that depends on mail, no way to have a wrong row or mailbox accepted or an honest server
accused, and nothing that is opened before its checks. The equation of the powers does reveal something of the keys after an error, and no
path keeps those keys. Predictable dealers change only traffic, since every argument already lets the leader choose them.

All faults that it found concern progress:

| fault | fix |
|---|---|
| The products of digits had 150 lanes, so their check needed 425 of 500 shares. 76 servers that reported and then withheld their share failed every poll attempt with a long fetch, and nobody accused them. This is older than the changes. The tests silenced servers for good, so they were never receivers of that layer. | Robust attempts use half of the lanes, which doubles the sharings of long selectors. |
| A correction's check needed all 400 honest servers, instead of the documented 376. | Robust attempts use at most the lanes of a product. |
| One key holder could announce a withheld share and then send it. The gateway took the resulting deadline for a timeout, and interpolated wrong shares before the honest ones had arrived. | The gateway acts at once, and ignores a withheld share that it has not requested. |
| Both gateways of a fetch had the same seed of the checksums. Either could spoil the other's replies, so a second gateway raised the loss from 20% to 36%, by calculation. | Each gets its own seed. |

**Tests.** Thirteen rules were disabled one at a time, and the nearest tests were run. They noticed eight: the nonce in the coin, the discarding of a wrong share,
the exclusion of late servers, the check's quorum, the lane mask, the selectors' difference, the endorsement, and the silence after a damaged row.
Four more now have a test: the zero masks of the equation and of the constraints, the separate precondition, and the basis in the equation of the
powers. The last, the count of honest dealers for a difference that is dealt as a syndrome, follows from that layer's quorum while c is at most L.
No change had loosened an existing test of `qpost-mpc`.

**Open.** Byzantine servers can fail ordinary poll attempts without being accused, and a success resets the count of failures. If they also delay
each commit so that only one poll attempt fits, clients read in one round of three.

## Limits

[Disputes](../docs/protocol/computation.md#disputes) lists what Byzantine servers can still do. [Real links](real-links.md) has the runs on separate machines, and their open failure.

## The rules in detail

This describes commit e3cc622f.

### Attempts

A server enters an attempt at its start time, after its previous attempt has failed, or once more than t
servers are in a later one ([attempt/](../crates/qpost-server/src/attempt/mod.rs)). It announces that it is ready, and waits
for a quorum. It ignores attempts that are over 2 rounds ahead of both its clock and its latest block. If its own clock is set back
by 2 rounds, it restarts its tasks from the disk, as after a crash.

Members are ranked by a hash, slow ones last. Each server reports what it holds to the best-ranked ready server, and skips one
that leaves or stays silent. With a quorum of reports, that leader broadcasts the manifest, whose participants are all ready
servers. A server continues if the manifest includes itself and a quorum, and passes the pipeline's checks.

A round has at most four attempts. A retry has another leader, and after two failures in a row it is
robust.

A server is *slow* if its announced link rate is below half of the median, or if it was often late or paused in an attempt of the
last 2 rounds, or 8 if that has repeated. Up to t slow servers are *light*, and get less work.

### Timeouts

Once a quorum has answered, a server waits only a short *straggler timeout* for the rest (0.6 s). After 3 s without progress,
counted from when the links could have carried the exchange, it votes to end the attempt. A majority of votes and departures ends
it, and so does the vote of a leader that cannot decide. An attempt lasts at most two rounds, and a retry four. Timeouts scale
with the round, and count ticks, so that a paused process does not time out when it resumes.

A shuffle also gets the time that its bytes need on the announced links. A transfer of over 0.65 rounds raises the later timeouts of
its attempt. After a shuffle of over 4 rounds, the next one waits half as long, and at least 4, so that clients can read.

A message that is late while most others have arrived is [pulled](../crates/qpost-net/README.md#relays) through two random
peers, from the third tick of a wait on. While a server's link is busy, it does not pull, deal as a reserve or vote, since each would worsen a congestion. Shuffles
and the ledger have priority over rows, polls and preparations, and those over replies and repair.

### Overload

A server is *overloaded* while its [pulls are paused](../crates/qpost-net/README.md#relays), which needs late records of over
a third of its peers, on more paths than a fifth of the servers can be on. It is *saturated* if its latest shuffle also took over a round.
An overloaded server avoids every reaction that would lengthen the queues
([overload.rs](../crates/qpost-server/src/attempt/overload.rs)).

| work | under overload |
|---|---|
| The steps of attempts and of consensus | Their timeouts are 4 times as long. |
| Reports to a layer's leader | They are updated at a quarter of the usual rate. |
| Polls, if saturated | They start at their deadline if the previous round has not committed by then. |
| A preparation, if saturated | It starts only between two shuffles. If there is no gap, the next shuffle waits for it, for up to 3 rounds. |
| A shuffle or preparation | It may last twice as long. Each failure doubles its timeouts, at most twice, until one succeeds within a round. |
| The next one | It waits 4 rounds or more, if this one took over 2 and no polls of the last 6 rounds were answered. The wait ends once the polls of 2 consecutive rounds are answered within 0.75 rounds of their deadline. |
| Votes of consensus | They are resent after 16 times the usual delay. |
| Requests for rows | Their interval doubles, up to 2 rounds. Even without an overload, a holder repeats its shares on one connection only after a round. |

### The trace

Each server records how long every exchange waited, and for which servers. `qpost server status --json` and the lab's report have
these traces under `attempts`.

### The layer

A tensor `[a, b; c]` is a shared array whose index c is packed into lanes. Sums, products, and any rearrangement of a and b are
local. A layer turns `[a, b; c]` of any degree D into `[a, c; b]` of degree d = t + l - 1. It thus reduces the degree, transposes,
and changes the membership, in four hops ([layer/](../crates/qpost-mpc/src/layer/mod.rs)):

- **Deal.** Each dealer packs its shares of l consecutive b into a fresh sharing, and also deals random masks. t receivers, the
  light ones first, get only a seed from which their shares follow.
- **Report.** Each receiver sends the leader the set of dealings that it holds, and a nonce that it drew after them.
- **Decide.** The leader names the dealers, and the receivers that have all their dealings. It sends each receiver the path of its
  nonce in a Merkle tree. The sets and the root enter the transcript, which is then the *coin* of the check.
- **Check.** Each receiver with a valid path sends all participants its share of the check. If that passes, it
  interpolates its result from D + 1 dealers.

Any other server is *late*. It discards what it has received and follows the attempt, and the next layer gives it fresh shares.

Holders take turns to deal, slow ones last. A quorum and 4% more deal at once, and others step in if those fail. The leader
decides at once if every live participant is a receiver, and waits the longer the more are missing. In a retry, and for 4
rounds after a check has timed out or a quorum was lost, it waits longer for t more receivers than the quorum, so that t silent ones cannot fail it.
Each further failure soon after that period makes the next 8 times as long, up to 2,048 rounds.
