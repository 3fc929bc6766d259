# Bounding what peers can make a server hold

## The problem

Every frame could have 256 MiB, and every send queue 320 MiB. A few members could thus exhaust a server, and 100 of 500
could hold 80 GB in incomplete frames and queues alone. Handshakes had no rate limit, at 0.25 ms of CPU each.

## Frames

| option | result |
|---|---|
| One budget for all incomplete frames, evicting the largest or the oldest (on paper) | Flooders can size or time their frames so that an honest one is evicted. |
| A limit per topic, closing the connection above it (on paper) | A server with outdated parameters would disconnect from the peers that it must catch up from. |
| **A limit per topic, discarding larger frames as they arrive** | No peer can reduce another's limit. A discarded frame looks like an omission, which the protocol survives. |

A snapshot grows with the directory, and t incomplete ones would take gigabytes. So a frame above its topic's limit needs
a permit, which the consensus engine issues with each request. Four such frames can be incomplete, and a fifth displaces
the oldest. A flooder can therefore displace an honest reply only if this server asks four other peers meanwhile.

The limits come from the worst legitimate round: the fewest servers, every cell real, and three pending submissions per
client. A test compares them with the cost model from 10 servers with 5,000 clients to 1,000 with 50,000.

| servers | clients | shuffle | polls | forwarded batch | consensus | snapshot |
|---|---|---|---|---|---|---|
| 10 | 5,000 | 232 MB | 268 MB | 54 MB | 1.6 MB | 39 MB |
| 60 | 300 | 3.7 MB | 3.2 MB | 4.8 MB | 1.6 MB | 34 MB |
| 500 | 5,000 | 1.2 MB | 1.2 MB | 1.6 MB | 1.6 MB | 39 MB |
| 1,000 | 50,000 | 2.6 MB | 2.2 MB | 1.1 MB | 1.6 MB | 85 MB |

Small networks with many clients get large limits because their legitimate frames are that large.

## Queues

Each peer may have one shuffle frame and one poll frame of the largest size queued. The excess of all peers shares 256 MiB.
When that is full, the peer that has been over its allowance for longest is disconnected. Disconnecting the largest queue
would hit the honest receiver of a snapshot.

## The total

Computed from the limits, for 100 flooding members of 500, with 5,000 clients. No run has reached it.

| buffer | at most |
|---|---|
| Incomplete frames, two per peer | 0.32 GB |
| Incomplete snapshots | 0.15 GB, and 0.54 GB since their limit rose to 128 MiB for [open epochs](closing-epochs.md) |
| Send queues | 0.51 GB |
| Batches of submissions, pieces and fetches | 0.32 GB |
| Reports and manifests of both pipelines | 0.49 GB |
| The computation's buffers of both pipelines | 0.71 GB |
| Queues of unread messages: both pipelines, and consensus | 1.0 GB |

That is 3.5 GB, so a small server can still be exhausted by a coalition of the full size. One flooder holds at most 31 MB,
and can fill the shared pools of 0.42 GB.

In `flooding_members_neither_occupy_memory_nor_stop_delivery`, 2 of 10 members send 431 MB to each of three servers. The
heap of all hosts together grows by 11 MB, and a message is delivered meanwhile.

## One budget per peer

A model did this work. The limits allow for the worst attempt, and a flooder could fill them all at once. A smaller fixed budget would discard the honest frames of that
attempt. In it, however, all honest peers send about as much. So the budget follows the bytes that more peers hold than can be Byzantine, and adds two pipeline frames and one
batch, because an honest server can be two layers ahead. It covers the pipelines' and the batches' frames, from their first byte until they are dropped.

With 500 servers, a flooder holds about 5.6 MB of those instead of 17 MB, which lowers the total by about 1.2 GB. That is calculated, and no run has that size. Rows, consensus,
snapshots and send queues keep their own limits.

## Handshakes

A responder cannot tell a member from a stranger before its Diffie-Hellman operations. A MAC in the first message (on
paper) would need a replay cache, and would name the dialer to an observer. Instead, the source addresses from which a
member's key has connected get their own table and their own 500 handshakes per second. Within each class, sources take
turns. Clients are strangers until their handshake ends, so a flood from s addresses delays each by 2s ms.
