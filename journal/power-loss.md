# Rounds during a power loss

*A model did this work, and another model reviewed the designs.*

## Problem

In the [reference run](large-runs.md), 100 of 500 servers lost power for two rounds. Commits took 32 and 45 s, and 81 and 48 s after the return, instead of 16. The limit is 35.

## Causes

These come from the leaders' traces of that run. The lost servers all had fast links, which left 350 fast ones and 50 at 5 Mbit/s.

| round | cause | seconds | change |
|---|---|---|---|
| The loss | Nothing told a silent server from a late one. Each layer selected silent dealers before light ones, and called its reserves in two stalls. | 7.5 in the first stage, 3.5 in the product check | Probes, and the order of dealers |
| All until the return | A product needs 349 dealers, so servers at 5 Mbit/s dealt. Lagging servers on fast links even ranked behind them. | 4 in the results, 2 in the first stage | The order of dealers. The rest remains. |
| The next | The tags of a commit with few holders took two further layers. | 5.3 | They share the last two layers. |
| The next | Gateways relayed 4.8 MB instead of 0.9, since most committees needed the highest grade. Holdings differed, so the attempt began with a correction. | 7.6, and about 6 in the steps around it | None. The retry of a wide attempt starts the survivors' epoch a round earlier. |
| The return | 99 returning servers missed the manifest, and went on to the retry. With two others they exceeded t, which ended the attempt in its last layer. | 23 | Only participants count. |
| The return and the next | Late polls and a preparation ran beside the shuffle. | Not isolated | None |

Two more follow from the code, because that run had lost its wide lanes before the outage.

- A wide attempt cannot commit without a fifth of the servers, but its leader waited for both kinds of reserves and for two overdue timeouts. It now ends the attempt once the probes show that.
- The retry used up the only preparation with a narrow grid, so the next round computed its own. A batch now has two, and a shuffle waits for a running batch unless it has a suitable one.

## Probes

| option | verdict |
|---|---|
| A shorter idle timeout, or `TCP_USER_TIMEOUT` | Closing the connection loses the frames of a paused server, and defeats detours. |
| Heartbeats to the leader | They wait for the pacer, so a slow dealer looks silent for up to 7 s. Only the leader would learn anything. |
| A ping whenever a record is unacknowledged | About 0.5 MB per healthy round, calculated |
| **A ping after a stall, which bypasses the pacer** | Chosen. A healthy round sends almost none. |

A ping times out after half of the overdue timeout, which is 1.5 s. If a twentieth of the peers are late to answer, all get one, at most four times a round. Nobody is marked while half
are silent, or pinged under overload. The mark changes whom a server waits for and sends to, and no quorum. Robust attempts ignore it.

## Measurements

Simulated: 100 servers and 200 clients on links of 4 Mbit/s, or 1 for a tenth, with 100 ms, 1% loss and processor time. 20 fast servers stop silently 6 s after a deadline, and restart two rounds later.
Each column is one run of the same seed. The changes were not measured apart, but the rows separate them.

| seconds | before | after |
|---|---|---|
| A healthy commit | 7.5 | 7.5 |
| The wide attempt fails after | 18.1 | 7.9 |
| Its retry | 11.8 | 10.0 |
| **The commit of that round** | **31.8** | **19.6** |
| The next commit | 13.5 | 10.6 |
| The commit of the round in which they return | 12.1 | 10.1 |
| Polls of those three rounds are answered after | 44, 30, 22 | 29, 22, 20 |

No server that ran was marked as unresponsive. The load was 5% of the cells, and saturated load was not run. With 200 servers and 400 clients, and the loss after 4 s, the
three commits took 24.4, 13.8 and 13.9 s, against 11.1 before it.

The reference run was then repeated at 8d4a0855, which also has other changes. It lacks the later probes of all participants.

| round | seconds to the commit before | after |
|---|---|---|
| Healthy | 16.4 | 13.2, with wide lanes |
| That of the power loss | 32 | 27, with a retry |
| The next | 45 | 27.5 |
| That of the return | 81 | 32 |
| The next two | 48 and 21 | 21 and 27 |

That meets the limit of 35 s, but not the goal of 18. The retry took 17 s, of which slow dealers cost about 3.

## Polls without a quorum

In that run **every fetch of the rounds of the outage was deferred**, and most of the next two. By their repair traffic, all 60 newcomers were among the survivors. So 340 servers had the old rows
that each window includes, and half rows need 342. The survivors' epoch kept that quorum, because its formula expected 12% of 400 to be newcomers.

| change | price |
|---|---|
| The formula counts the newcomers of the whole network, so up to 402 key holders of 500 have batches of 3 columns and a quorum of 306. | Twice the bytes of the polls during such an outage, also if the newcomers have failed too |
| The leader of the polls waits for servers that have reported all rows, instead of any key holders. | None |

The fetches of the previous epoch are still deferred, for about two rounds. **No run has tested these two changes at that size**, nor whether commits stay within 35 s beside the larger polls.

## What remains

- Four of the ten machines with slow links missed polls for over ten rounds after the return. Their servers learned of commits up to 6 minutes late, and closed connections whose
  records were no longer retained. That fits pulls and detours that fill a slow link, but the cause is not isolated. The other servers committed every round.
- Late polls and a batch of preparations overlapped the shuffles, and the batches took 40 to 70 s instead of 20.
- While the returned servers refill their pools, each round computes a single preparation, for five rounds in the simulation.

## The fallback causes no other

| case | test |
|---|---|
| A fifth is unresponsive in every shuffle. Every round commits, with at most one retry. | `fifth_that_is_unresponsive_in_every_shuffle_causes_no_robust_attempt_and_no_removal` |
| A fifth answers pings, and withholds everything else. | `byzantine_fifth_fails_only_the_first_of_the_attempts_that_it_attacks` |

The test of a power loss against a crash first allowed 1 s more. It measured 1.46 s when the leader was lost, because two probes ran in turn, and because the bound omitted the stall before
the first. The second probe now starts earlier, and that case allows 1.3 s.

## Not built

| idea | why |
|---|---|
| 63 lanes while under 365 servers are fast | The narrow grid would need two tiles, which costs the first stage as much as slow dealers do. Only the results would gain, about 3 s by calculation. |
| Narrowing a wide attempt instead of failing it | It saves up to 6 s, but only if the loss precedes the results. |
