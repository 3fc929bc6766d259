# Pacing the mesh

## Problem

Every test on loopback passed, and so did 40 machines with 100 ms round trips. The first run with bandwidth caps
committed no round at all: 500 servers and 5,000 clients, four servers on each of 125 machines, 20 Mbit/s per server,
5 Mbit/s for 52 of them, and 100 ms round trips.

The first guess was that the slow tenth held the others back. Raising them to 20 Mbit/s changed nothing. A trace of one
machine's interface showed the cause. In a large step its TCP stack emitted 35 MB/s into a link of 10 MB/s, and
retransmitted 15% of the segments. Many seconds of almost no traffic followed, while the step waited for the last
retransmission timeouts.

An all-to-all step writes one message to each of 499 connections. Each message fits its connection's congestion window,
so TCP's congestion control limits nothing. All servers also wrote in ascending order of identifier, so server 0 received
499 messages in the same instant.

## Options

| option | verdict |
|---|---|
| A window on the unacknowledged bytes of all sockets (on paper) | It would need no setting. It has to poll 499 sockets, or add acknowledgements, which doubles the messages. |
| Longer timeouts (on paper) | The retransmissions remain, and every real failure takes longer to notice. |
| **A token bucket at a configured rate, in cyclic order from the sender's successor** | Chosen. The two parts were not measured separately. |

The rate rises when a backlog would take over three quarters of a step's timeout, so a wrong setting alone fails no step.

## Result

The same machines and links, with 3 days of rows stored, and 10% of the servers killed in round 4. One run each. The
second build also has the byte savings of [sliced-reshares.md](sliced-reshares.md), which were not separated from pacing.

| build | rounds committed | deadline to commit | messages read |
|---|---|---|---|
| unpaced | 0 of the 3 that were observed | | |
| paced | 6 of 6 | 68 s median, 99 s at most | 1,453 of 1,453 |

The target of 20 s is missed by far. A slow server needs 27 s to send its 15 MB. An attempt's quorum is 90% of its
participants, and 10.4% were slow, so the steps waited for some of them. Slow servers also timed out as receivers of poll
replies. The likely remedy is to plan lanes and slices for the servers that are fast enough, and to let the others only
hold keys and rows. [round-latency.md](round-latency.md) has what was built instead.
