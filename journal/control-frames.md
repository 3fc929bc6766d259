# Control frames, and what fills a slow link

A model made these measurements, in the simulation, one run each. Unless stated otherwise, they use `qpost-lab simulate --round-seconds 60
--round-trip-millis 100 --link-mbit-per-second 4 --slow-link-mbit-per-second 1 --loss-percent 1 --processing-time`.

## Problem

After the loss of 30% of 500 servers, a retry omitted 13 slow servers, and failed by one. Their entries shared a queue with the dealings of the aborted
attempt. In healthy rounds, 36 to 50 of the 50 slow servers missed every batch of preparations. After the failure, slow links also carried 3 to 5 MB
outside all steps.

A message can wait in two queues. Its sender's pacer has priorities. The queue in front of its receiver's downlink has none.

## The sender's queue

| option | verdict |
|---|---|
| A higher priority for all short messages | An entry into the next attempt would overtake the last shares of an opening, and its receiver would take the sender as departed. A dealing after an abort would make it return. |
| Remove only the frames that have not started | The writer took each record from the queue before it waited for the pacer. A dealing of the reference network is one record, so nothing would be removed. |
| Remove all frames of an aborted attempt | Slower servers need the openings, digests and proofs that made the attempt fail, or they accuse nobody. |
| **Control frames overtake only dealings, and dealings are cancelled** | Chosen |

A frame now stays in the queue until its turn, and a flag in the next record cancels one that has started. Dealings are also cancelled at each decision, since its
receivers hold all that they need. A slow spare dealer thus starts the next layer with an empty queue.

### Safety

| assumption of a receiver | why it still holds |
|---|---|
| A departure follows all messages of that server. | Within a topic, only dealings change their order. All are cancelled before an abort, and before the next attempt starts. A cancelled frame is never delivered. |
| A server's attempt never goes back. | The same. |
| An entry follows the batch of inputs. | It keeps its topic's priority while such a batch is queued. |
| The latest report is the newest, and a proposer's vote precedes its proposal. | Control frames of a topic keep their order. One beyond the quota keeps its own priority, and later ones queue behind it. No record is written while a control frame for that peer waits. |
| A dealing precedes the nonce that covers it. | The receiver draws the nonce, so the order on the wire is irrelevant. |

A cancellation equals a dealer that omits its dealing, which every layer tolerates. Classes depend on the step and the length, and cancellations on decisions and
aborts. None of those depends on mail. A peer can request control frames, such as answers of the consensus, but its quota is half of the rate divided by the peers. So t servers get
at most a tenth of the link ahead of other work.

Alone, this does not end the collapse of 60 servers: no round committed after the loss, as before. Healthy commits of 100 servers and 200 clients
took 8.3 s on average, before and after.

## The receiver's downlink

With 100 servers and 600 clients, all 10 slow servers missed a batch. They saw the other servers' entries 16 s late, and then ran through all layers from their inboxes.
Their downlinks held the shares of the poll replies, which all key holders send to a gateway at once, just when a batch starts. The pacer spread only the first record to a
slow peer: a later one waited behind no other, so it left at once. The rates of servers that a manifest omitted were also forgotten.

Each sender now uses only its equal part of three quarters of the gateway's downlink. With the whole declared rate, the delay fell from 14.7 to 2.8 s, but that queue never drained.

Other records count toward that part too, up to half a round ahead.

The price is later replies. With 350 clients, gateways had them after a median of 16.3 to 22.3 s instead of 14.8 to 20.0, and the last slow one after 23 to 63 s instead of 20 to 36. Commits did not change.
With 600 clients, the slow links are too slow for their traffic, and slow servers missed batches with either rule. Fewer fetches for slow gateways would remove both costs.

Dealings keep the earlier rule, since dealers with faster links send more than an equal part. A false rate delays only the replies to the server that announces it, by at most 40 s for each record.

## Pulls

After the loss of 18 of 60 servers, a slow server received 1.8 MB of pulls and copies within 20 s, of the 2.5 that its link carries, and sent 0.9. Shuffles then lacked their quorum.

| cause | change |
|---|---|
| It was a relay as often as any other server. | Relays are drawn from the servers that are not slow, while those are a majority. Byzantine servers thus at most double their chance to drop a pull. |
| It pulled records that waited at its own downlink. Their age also made senders start detours, which double all further records. | A pull states whether a third of its sender's sockets show a queue of 0.5 s. It then starts no detour, and gets at most 1 KiB. |
| It answered pulls for records that were late only because its uplink was full. | With 0.5 s of backlog, it sends at most 1 KiB, unless the socket has stalled. |

Short answers remain, since they carry a leader's messages, and their redundant copies are how a server detects an overload. t servers cannot feign a queue on a third of the sockets.

With these changes and the full count of other records, that server received at most 0.25 MB of them in 20 s. All six rounds from the loss on committed after 23 to 31 s, with two seeds. Before, the last two did not commit.
The changes were not measured apart, and the builds also differ in other changes to the attempts.

## Survivors in two exchanges

In two runs the loss fell into an opening, which only some survivors finished. Neither exchange had a majority of the participants, so their votes ended nothing, and the attempt took
39 s longer. Unresponsive servers now count as votes, like departed ones. A server still leaves only if it is overdue itself.
