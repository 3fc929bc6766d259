# From the deadline to the commit

## Problem

The target is 20 s at 500 servers and 5,000 clients, with 100 ms round trips, 20 Mbit/s links and a tenth of the servers
at 5 Mbit/s. The median was 33 s without slow servers, and 68 s with 52 of them and a mass kill ([pacing.md](pacing.md)).

Slow servers cannot simply be left behind. At 73 lanes a product needs 445 dealers, and 448 were fast. Planning lanes for
the fast servers alone gives 51 lanes and a second tile. Dealing less does not help either, since a slow server must still
receive as much. Each coin also needs its nonce. So all servers stay in lockstep, and the time is the slow link's transfer
plus a fixed cost per exchange. The changes move work out of that time, and remove waits.

## Each change's own gain

Simulated: 60 servers, 300 clients, 100 ms round trips, 8 Mbit/s and six servers at 2 Mbit/s. Each row switches off one
change in a temporary build. Figures are the median and the worst of 7 rounds, with one seed.

| build | deadline to commit |
|---|---|
| All changes | 10.9 s, 11.7 s |
| Polls start at the deadline, not after the commit | 17.2 s, 17.9 s |
| No preparation before the deadline | 13.2 s, 13.9 s |
| Slow servers may lead | 10.9 s, 11.7 s. Only one round differed, by 0.5 s. A leader's traffic grows with the servers. |
| `grace` ignores the size of an exchange | Unchanged. No transfer of this build exceeds 2 s at this size. |
| No pacing by the receiver's rate | Unchanged, since simulated links drop nothing. |
| None of them | 19.7 s, 20.4 s |

The rows without a preparation use the new fallback, which has 5 more exchanges than the old shuffle. On an earlier build
with larger messages, all changes together took 26 s to 20 s. Without them, the six slow servers missed a coin or the
commit in 3 of 7 rounds, and with them in none.

On machines: 125 of 2 cores with four servers each, 13 of them slow, 4 days of rows, and 10% churn an hour. Links are
tunnels that use those cores. Times are the median server's.

| build | seal's shares stored | commit | polls answered | next preparation done |
|---|---|---|---|---|
| First version of these changes, first round | 17.1 s | 33.1 s | 62 s | Cancelled |
| Large frames start a record, and the smaller messages of merged reshares, 4 rounds | 10.3 to 12.0 s | 21.5, 22.6, 24.1 and 21.9 s | 35 to 39 s | 46 to 50 s |

No attempt failed in the second run, and 500 servers took part in each commit. **The target is still missed, by 2 to 4 s.**
The manifest was exempted from the receiver's pacing after that run, whose trace bounds the gain at 0.9 s.

## 1,000 servers

125 machines of 4 cores with eight servers each, 50 Mbit/s per server, 100 ms round trips, and 50,000 clients on 22 such
machines. One run of three rounds, from one server's log. **Rounds of 60 s did not hold.**

| round | submissions | commit | note |
|---|---|---|---|
| 0 | Few or none | 53 s | The servers started late, and were still connecting. |
| 1 | Few or none | 57 s | The preparation, and the polls beside the publication, fell before the commit. |
| 2 | Probably over half of the clients | 99 s | The same, and 25 s for a correction of the inputs. |

No preparation ran, because each commit came after 0.85 of a round. The run thus never reached the steady state, and says
nothing about it. Even a small exchange took 1 to 2 s. The traced machine was often half idle, so the time is probably
that of the slowest of 125 machines, which was not traced. Clients needed over two minutes of their machines' cores to load the first epoch.
A further run needs more cores per server, and clients that start several rounds early.

## Recovery from a late commit

The preparation used to follow the previous commit, and was skipped after 0.85 of a round. The unprepared shuffle was then
late as well. It is now a pipeline of its own, which starts by 0.65 beside whatever is still running. Its exchanges are
mostly small, so they fill the waits of the others.

Simulated: 10 servers, 10 s rounds, 25 to 50 ms one way plus the listed delay, and all servers paused for 0.6 rounds from a
deadline. Figures are commit times in rounds, with one seed. "Sequential" is the same build with the preparation
waiting for the commit.

| links | preparation | before the pause | from the paused round on |
|---|---|---|---|
| 6 Mbit/s, 0 ms | Concurrent | 0.61 | Back at 0.61 two rounds later |
| | Sequential | 0.61 | Back at 0.62 three rounds later |
| 6 Mbit/s, 15 ms | Concurrent | 0.76 | 1.36, then back at 0.76 three rounds later |
| | Sequential | 0.75 | 1.35, 1.23, 1.13, and then 0.89 for good |
| 4 Mbit/s, 15 ms | Concurrent | 0.87 | 1.47, 1.33, 1.20, and then back at 0.87 |
| | Sequential | 1.00 | 1.61 for good |
| 4 Mbit/s, 30 ms | Concurrent | 1.00 | 1.60, rising to 2.0: a round has no spare time |

Two further changes come from reading the code after the run with 1,000 servers. Neither was measured at that size.

- **Holders waited only 1 s for requested pieces.** One failed or late gateway makes every holder request them, and members
  answer only after they have opened their own 50,000 inputs. A small exchange took 1 to 2 s, so this may have caused the
  correction. The wait is now 4 s, and ends when the shares are joined. With round trips above the old limit, a simulated
  submission missed its round before, and does not now.
- **Link keys were derived in one burst, right after the block that recorded the new key**, which is a seal or a commit.
  That is about 3 s of CPU for 50,000 clients, on a few servers in each round, and all others wait for those. A restarted
  server derived only its next key's, and those of the current epoch during the shuffle. The open epochs' keys now come
  first, and the next epoch's are spread over a round.

In a profile of the start of 100 servers and 3,000 clients, 63% of the samples were X25519 and 10% Ed25519. A client's first
epoch thus costs one key exchange and one signature check per server, and nothing superlinear was found. Each client also
decoded its directory's index in every round, which it no longer does.

## What the traces showed

- **Pacing by the receiver's rate first cost about 5 s.** The leader queues its decision, and then its next dealing. Both
  shared a record, so slow servers got the decision up to 2.3 s late, and only then began to deal. The simulation hid
  this behind its totals. Per-server start times of each exchange showed it. The gain of this pacing on real TCP was
  never measured alone.
- **A small exchange is not cheap.** With headers, acknowledgements and the tunnel, a message takes about 275 bytes, so
  499 of them take 0.22 s at 5 Mbit/s. A small reshare with its agreement takes 0.6 to 0.8 s, where 0.35 s was guessed. A
  verification takes 1.3 to 1.5 s, and four lie before the commit.
- **Cancelling a preparation at the deadline wastes it.** After one slow round it could not finish, and the next round
  was slower still. The shuffle now waits for it.
- **Polls after the commit sent each mailbox twice**, since the previous round's fetches were still open. They are now
  closed at the deadline.

## Options

| option | verdict |
|---|---|
| Strict priority over polls in the pacer (on paper) | It orders only the uplink. Fast senders' polls would still fill a slow downlink. |
| Preparation in the shuffle's own session (on paper) | It saves one verification, but the participants are fixed half a round early, and its witnesses stay before the commit. |
| **Preparation as an attempt of its own** | Chosen. It costs a synchronization, a verification and 5 small exchanges per round. |
| `grace` as a multiple of the time to the quorum (on paper) | It needs no announced rates. Slow servers would wait longest, and the leader waits for them. |
| Open each block's count under a prepared mask, instead of resharing the count | Written, and it passed the tests. It saves one exchange of 0.6 s, and was left out because it changes what is opened and had no review. |
| Forwarding before the deadline | Written, and dropped. Relaying through the gateway cut the forward to about 0.5 s. |

The publication's synchronization now shares a record with the announcement of the seal's shares (`NextReady`). That removes
one all-to-all exchange from the 2 to 3 s between those shares and the publication's manifest. Its gain was not measured: such
an exchange takes about 0.3 s at 500 servers with slow links. The reports and the manifest still follow the seal's decision, because
the same block can change the members and the threshold against which they are checked. The wait for `grace` at the
deadline occurs only while a connected server is silent, and is unchanged.

What remains: verifications could share coins or exchanges.
