# Attempts in an outage on uneven links

## The problem

After the power loss of 30% of 500 servers, 14 rounds had two commits. A simulation of 60 servers repeats that: 240 clients, links of 4 Mbit/s, or 1 for
every tenth server, 100 ms round trips and 1% loss. One server is replaced, and then 18 fast ones stop. The 42 survivors exceed the round quorum by one. No round commits.

| seen in the logs of 0.5.0 | cause |
|---|---|
| The layer of the results took 34 s, against 3 to 5 before the loss. | 8 product lanes need 39 dealers, and 36 were fast. |
| The leader ended attempts in which every missing server was still sending. | Timeouts allowed only for the links of servers that are not light. |
| A finished attempt had 40 holders of 41. | The leader decided on the results after a stall, with too few receivers to commit. |
| From the third attempt on, they had three rounds of cells, and were robust. | Every failure enlarged the next attempt. |

At 500 servers, a retry also omitted 13 servers whose entries were queued, and an attempt forked because a join reached 15 servers before their entry.

## The changes, and why each is safe

| change | safety |
|---|---|
| **Trailing servers take part.** The leader of a shuffle probes the servers that entered the previous attempt and not yet this one, and names those that answer. A server keeps the computation messages of an attempt that it has yet to enter. | A leader could always name any member. A late participant uses only shares that a coin with its own nonce has verified. The kept messages count toward the sender's existing budget. A server that answers probes and never enters is named once. |
| **The manifest names a ledger height.** Lanes, quorums and the destination follow from that state. A view keeps four earlier states. | The state must have the server's own threshold, and for a shuffle its own stage. The attempt is thus one that could have started on it. Participants, epochs, clients and pending submissions are still checked against the server's own state. The transcript quorum uses the larger of both memberships. |
| **The commit quorum of an outage is the holder quorum** of the stored lanes. | That is the dealer quorum plus a fifth of the members, which was already the lower bound. It is a condition for votes, so stored blocks replay as before. |
| **The leader chooses the product lanes**, between the usual ones and half of them. | The degree of every sharing is still t + lanes - 1. Stored lanes, check lanes and holder quorums do not depend on the choice. Servers refuse lanes whose dealings exceed those of the largest usual attempt, so frame limits and memory stay as they were. |
| **The leader chooses the last round.** The result names it as the committed round, so later rounds are not omitted: members send no graded pieces, clients resend nothing, and the next attempt starts at once. | A cut is by round, never by client. It must follow the committed round. Each client with a deferred submission counts toward the 10% that a manifest may omit, unless the manifest has one of its submissions that this server or over t others hold. An old submission is thus still shuffled with the clients that are online. The choice uses only announced rates and public counts. |
| **Only incomplete submissions are corrected.** The leader compares each holder's digest with its own nonces, and names the submissions that a needed dealer lacks. | Each dealer checks the manifest's digest against its own nonces of all other submissions, so honest dealers never mix two sharings. The named ones pass the correction's test of nonces. All enter one request and one grid. A nonzero syndrome corrects the rest. |
| **Robust attempts wait for four failures** if there are under t spare servers, no accusation and no failed check. | Robustness serves progress only. Byzantine servers that stay away to cause this condition gain two ordinary attempts. |
| **A layer that needs a slow dealer allows for its rate.** The slowest uplinks deal last. | No timeout assumes under a quarter of the rate of the slowest server but t. |
| **The results wait for a commit quorum** until the leader is overdue. | With fewer receivers the attempt fails anyway. |
| **Slices.** Each request is cut into 16 ranges of sharings, whose dealers follow from the manifest's weights. | Each slice is a part of the layer, with its own dealer quorum, syndromes and transcript entry. A repeated layer has fresh sharings, masks and coin. The test of products covers the whole result. It cannot locate the dealer of a slice, so 8 rounds after a failed check or a nonzero syndrome have none. |
| **A server whose entry was late twice is not awaited**, but stays a participant. | Only waits change. The comparison of the manifest and the refusal of an outage's margins are as before. |

### False rates

Rates decide the light servers, the order of dealers, timeouts, product lanes and the last round. They enter no check. If a fifth announces too little, the
model finds the dealers among the others, as after its crash (`fifth_that_announces_no_bandwidth_causes_no_fewer_lanes_than_its_crash`). If it announces too much,
its dealings are late, like those of a crash during the attempt.

One cost exceeds that of a crash. Only t servers get seeds, so t liars can take them from honest slow servers, which then download whole dealings.

A Byzantine leader can name half of the lanes without need, which costs at most four times the bytes of that attempt's products. Servers do not compare the choice with
their own prediction, because liars could then tell them other rates than the leader, and get an honest manifest refused.

## What each change gains

All runs are simulated on virtual time, once each with seed 0. The tables have seconds from the deadline to the commit. The first commit includes a failed wide attempt. The three middle rows of the first table, and the second table, had the early decision that was later reverted.

| the 60 servers above | first | next three | readers of 240 within 6 rounds |
|---|---|---|---|
| 0.5.0 | None | None | 0 |
| Trailing servers, the named height and the commit quorum | 92 | None | 0 |
| Also control frames, paced replies, reserves, and all above but chosen lanes and slices | 62 | 67, none, 140 | 101 |
| Also chosen lanes: 6 instead of 8 | 28 | 30, 24, 30 | 240 |
| Also slices | 28 | 25, 20, 28 | 240 |
| Also the polls' budget, and no pulls or detours on queued links | 28 | 24, 19, 25 | 240 |

Until the last row, commits stopped again after those four. Replies and detoured copies filled the slow downlinks, whose servers then missed the entries. With the last row every round commits, within 26 s.
The model predicted transfers of 19.3 s for an attempt whose layers took 19.2.

| 60 servers with log-uniform links of 2 to 1,000 Mbit/s | healthy | first after the loss of 30% | next seven |
|---|---|---|---|
| Without slices | 5.5 | 24 | 11 to 17 |
| With slices | 5.5 | 16 | 7 to 9 |
| With slices, if a fifth announces a tenth of its rate | 6.0 | 20 | 9 to 13 |
| The same, with ten times its rate | 6.5 | 28 | 13 to 23 |

Everybody read within 6 rounds in all four. A crash of a further fifth would leave no quorum.

Deferred rounds, the partial correction, the later robust attempts and the timeouts by rate were **not measured alone** in a simulation. A backlog of four rounds on slow links takes two commits
(`backlog_is_one_commit_on_fast_links_and_several_on_slow_ones`). Correcting 4 of 60 submissions deals under a quarter of the bytes of correcting all.

## What remains

- With the wait for all entries restored, the 60 servers were simulated once, with seed 0 and before the last fixes of the polls. Every round committed within 27 s, but only 239 of 240 clients read within 6 rounds. Without that wait, five seeds at 30% and two at 25% had all 240.
- With 30 servers on links of 1 Mbit/s that are half full, a shuffle takes 75 to 125 s after the loss of 30%. The links are then full, since the stored lanes halve, and reading does not resume within 6 rounds.
- The model omits round trips, the keys of the tags and all other traffic, and assumes that a partition is reshared. Preparations and polls have neither chosen lanes nor slices.
- Servers still wait for all entries before they report, which took 1.1 s with 500 servers.

## What was rejected

| option | reason |
|---|---|
| Deferring rounds whenever all take over half a round | With 40 servers and rounds of 40 s, one round was predicted at 18.8 s and two at 25.7. Commits of single rounds then came 65, 92, 125 and 137 s late. A cut must now keep the time per cell within 125% of the best. |
| A second input group for the corrected submissions | Slots are pseudorandom, so both groups would deal nearly every tile, which doubles the input layer. |
| Nonce digests for each round or bucket in every report | Slow servers lack the submissions of dead gateways, which are in every bucket. |
| Deciding the first three layers as soon as all but their slack have reported | It took 150 healthy servers from 4.8 to 4.35 s, but left out servers whose reports arrived in the same instant, which failed two tests. It was reverted. Once trailers avoided most retransmission timeouts, a variant with a short delay gained 0.06 s. |
| Reporting without waiting for all entries, once every batch has arrived | With 150 healthy servers and the reference links, the manifest came after 0.45 s instead of 0.65, and the mean commit after 4.76 instead of 4.86. But `mail_is_read_after_a_power_loss_of_a_fifth_of_60_busy_servers` failed on all five seeds that were tried, and passed on all with the wait. Its leaders, which need 3 ms per message, were declared unresponsive. The mechanism was not traced further. It was reverted after the runs above, of which all but the first two had it. |
| Lanes down to t / 5 | Half of the lanes already cost four times the bytes, and the frame limits would have to grow. |
