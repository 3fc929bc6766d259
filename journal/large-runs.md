# Runs on separate machines after the cost changes

Models planned and ran these.

## Questions

The development machine has 32 cores and 125 GB, and other builds and tests kept it saturated. A run of 100 servers and 12,000 clients missed its
deadlines there for that reason, and 1,000 servers need about 90 GB.

| run | question | why one machine cannot answer it |
|---|---|---|
| Fan-out | Do 1,000 servers with 2,000 clients pass the checker? | Its memory was in use. This run and the next decide whether the large one is worth its cost. |
| Load | Do 100 servers with 12,000 clients pass it? | Its processors were in use. |
| Large | Do 60 s rounds hold for 1,000 servers and 50,000 clients, with 50 Mbit/s, 100 ms and 1% loss? | A round needs about 25,000 CPU seconds, and real TCP on lossy links. |
| Reference | What do 500 servers and 5,000 clients cost on the reference links, and does a real power loss lose nothing? | CPU time depends on the packets of an MTU of 1,500, and a power loss needs separate kernels. |

## Fan-out and load: no valid result

Both ran at once for five rounds of 60 s, near 6809814c, on 38 machines of 8 cores. That took 39 core-hours.

| run | servers per machine | result |
|---|---|---|
| Fan-out | 36 | Nothing committed. A machine's tunnel has one thread, which was 94% busy on the one that was inspected, and the hosts took up to half of the processor time. |
| Load | 17 | Commits took 32, 67 and 86 s on machines that reached 95%. Polls were answered only in the first round. |

Packing servers by processor time was the mistake: a tunnel's packet rate suffices for about five. The large run was not started, because neither had passed.

## Reference

Commit d3376aaf ran with 8 rounds of warm-up and 12 of workload. [performance.md](../docs/performance.md) has the figures. It took 240 core-hours, and was stopped in round 31 with one message
unread, which the checker reports. A copy of that recipient's directory showed one cell waiting, 8 days before its expiry.

**Wide lanes ended after three rounds.** They need 429 servers that are not light, which leaves 21 beside the 50 slow ones. By one server's log, 22 fast servers had
been late for most layers of some attempt by the third round, and 23 to 39 later. Each counted for 8 rounds, and most of those attempts were polls of two layers.
The one round with wide lanes, whole rows and no preparation took 19.2 MB on the median server, against about 21 with narrow lanes. A lag now needs three late steps, and
counts for 2 rounds unless it repeats. Applied to that log by hand, that leaves about a dozen. **No run has confirmed it.**

**The warm-up lowered the repair.** It had no churn, so some newcomers finished, and repair took 4.0 MB instead of the planned 6.3. That and the narrow lanes nearly cancel, so the
distance of 5.7% between the plan and the measured mean does not validate the plan.

**A power loss is much slower than killed processes were in 0.2.0**, whose rounds took 18 s. It closes no connection. The first stage waited 9.5 s for the silent servers, and
three later steps 3 to 7 s each. In the next round every layer took 2 to 3 times as long as usual, and the polls took 90 s. When the servers returned,
the first attempt failed after 54 s, and the clients' machines were 90% busy at times. The causes are not isolated.

**The drain has a long tail.** 97% of the messages were read two rounds after the last send. The last ones were delivered around the power loss, and had left the densely scanned rows.

## Large: 50,000 clients overload the servers

After [both smaller runs](thousand-servers.md#the-two-runs-on-one-machine) had passed, a build near db833bd8 ran on 200 machines of 4 cores with five servers each, and 32 client
machines. It had 60 s rounds, 100 ms, 1% loss and an MTU of 9,000, and took about 245 core-hours. **It collapsed before any server was killed**, and has no checker verdict.

| clients online | deadline to commit | deadline to answered polls | memory per server |
|---|---|---|---|
| 10,000 | 21 to 29 s | 42 to 53 s | 283 MB |
| 39,218 | 32.5 s | 77 s | 503 MB |
| 50,000 | 97 s, 102 s, and then none | None were answered | 929 MB |

A server used 15 to 27 s of CPU per round, and its machine's tunnel about 10 s more. The hosts took up to half of a machine's processor time.

| cause | change |
|---|---|
| The scan takes about 1 ms per fetch over 75,810 rows, on one thread. That is 25 s per round, and 50 s while every client polls. | It now yields to the shuffle. Its cost remains, so this size needs about two cores per server, where the run had 0.8. |
| The growing load exhausted the preparations. A shuffle then computed its own, beside a batch that took 105 s. | A shuffle waits for a running batch that it needs, and no batch starts beside its own. |
| 149 servers derived another size for a batch, from a later state, and dropped out. | The manifest names the leader's stage. A server whose state is later than that can still differ. |
| A late round's backlog enlarges the next shuffle. | None |

Letting the leader name the batch's size was dropped on paper: a Byzantine one could choose many small preparations, which mix less.

## Large: 20,000 clients

The question that remains is whether 1,000 servers hold 60 s rounds, an outage and a complete drain with 20,000 clients, whose scan takes about a fifth of the time.
One machine lacks both the processors and the lossy links. The run has one core per server, which is what the remaining budget allows.

**It holds while all servers run, but reading did not resume after the outage.** Commit bafd138c ran on 200 machines with five servers each and 16 client machines, with 50 Mbit/s, 100 ms, 1% loss
and an MTU of 9,000. A fifth of the servers were killed during the shuffle of round 4. The run was stopped in the drain, with 8,424 of 8,449 messages read. The 25 others are its only violation of the checker. Polls were answered again from round 11 on, after 15,183 clients had left.
Figures are for the median server.

| round | servers | deadline to commit | fetches answered | deadline to answered polls | MB per round | CPU s per round | memory |
|---|---|---|---|---|---|---|---|
| Two of warm-up, and 0 | 999 to 1,000 | 17 to 20 s | 19,846 to 20,000 of 20,000 | 38 to 49 s | 69 to 82 | 9 to 16 | 331 MB |
| 1 and 2 | 997 to 1,000 | 18 s | About 10,000, every second client | 37 to 38 s | 47 to 52 | 10 to 16 | 331 MB |
| 3 | 998 | 19 s | 7,974 | 41 s | 49 | 10 | 331 MB |
| 4 | 799, at the second attempt | 26 s | 9,088, and 2,676 deferred | 92 s | 59 | 15 | 331 MB |
| 5 | 799 | 28 s | 13,671, and 10,301 deferred | 76 s | 114 | 27 | 365 MB |
| 6 to 9 | 799 to 800 | 18 to 34 s | 2,420 in round 8, and none in the others | 111 s | 74 to 151 | 22 to 37 | 695 MB |
| 10, with 4,817 clients | 800 | 17 s | None yet | | 195 | 16 | 779 MB |

Round 3 lacks a fifth of its answers, probably because their gateways were killed before the clients had collected them.

Every round committed, but the polls fell behind. On one server, the selectors took 4 s before the outage and 12 to 35 s after it, and the scan grew from 9 s to 44 and 52 s. Polls that
late still run when the next ones start, which then found 138 of the 602 servers that they need. Servers' machines were up to 86% busy, and a host took up to 62% of one's processor time.

The growth is not isolated. The likely causes are that clients without an answer poll in every round, that a scan with fewer key holders costs more per fetch, and that missed answers widen the windows.
All three persist while polls fail. Nothing bounds the fetches of a round by the time that the previous scan took, which is the first thing to try.
