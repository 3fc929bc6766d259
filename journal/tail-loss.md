# Layers that wait for lost packets

A model made these measurements.

## Problem

With 1% loss, a nearly empty layer of 500 servers took 1 s, and an opening 0.15 s. A layer needs nearly all receivers to hold the same dealings, and
each of them lacks a few whose last segment was lost. No later segment reveals that loss, so TCP waits for its retransmission timeout.

## Linux

Two network namespaces on Linux 7.3 were joined by a program that delays each packet by 50 ms, and drops 3% in each direction. Each variant had 60 connections
with `TCP_NODELAY`, which each sent 30 messages, 2 s apart. The cells have the median delay of the late messages, and how many of the 1,800 were over 250 ms late.

| variant | 200 bytes, CUBIC | 200 bytes, BBR | 6,000 bytes, CUBIC | 6,000 bytes, BBR |
|---|---|---|---|---|
| Unchanged | 327 ms, 47 | 328 ms, 59 | 103 ms, 61 | 133 ms, 64 |
| A second write at once | 135 ms, 8 | 134 ms, 5 | 102 ms, 17 | 114 ms, 62 |
| **A second write after 25 ms** | 128 ms, 8 | 127 ms, 7 | 102 ms, 25 | 133 ms, 14 |
| Also a third after 150 ms | 127 ms, 5 | 127 ms, 3 | 103 ms, 21 | 135 ms, 6 |
| `TCP_RTO_MIN_US` of 20 ms at the sender | 129 ms, 2 | 129 ms, 1 | 102 ms, 13 | 133 ms, 30 |

The tail loss probe does not help, since it waits longer than the timeout if one segment is unacknowledged. A write at once does not help BBR with longer messages, perhaps because it
joins their last segment. A third write doubles the cost for little.

The socket option costs no bytes, but needs Linux 6.15. It would also expire whenever an all-to-all step queues for over 20 ms, and then repeat a segment on every connection (argued).
So an empty record, the *trailer*, follows each dealing, report, decision, manifest and entry into a shuffle. Shares of openings and votes get none, since any quorum of them suffices.

## The simulation

Its model charged the timeout for the last segment of every write, even if another write followed at once. A later write now reveals the loss, 1.25 round trips after
the lost segment or one after itself. That alone changed the mean commit of 100 servers from 8.3 to 8.1 s.

## Result

These are the commits of four rounds with 200 servers and 20 clients, in `qpost-lab simulate --round-seconds 60 --round-trip-millis 100 --link-mbit-per-second 1000 --loss-percent 1 --processing-time`, with one seed.
The first row is from a slightly earlier build.

| variant | commit, s | mean |
|---|---|---|
| Neither | 4.2 to 4.4 | 4.27 |
| **Trailers** | 3.6 to 3.9 | 3.69 |
| Early decisions | 3.9 to 4.2 | 4.06 |
| Both | 3.4 to 3.6 | 3.56 |

With 100 servers, 200 clients and links of 4 and 1 Mbit/s, an earlier form of the trailers took the mean of seven commits from 8.09 to 7.73 s. Bytes rose by under 0.1 MB of 2.3.

An *early decision* came a quarter of a tick after no more reports were missing than a later tick would leave out, in layers whose results nobody keeps. A flag kept the servers that it left out from counting as late.
It is not in use: beside trailers it gains about as much as the rounds differ, and it left a server without the results of the next layer after it had waited to accuse a dealer. With 500 servers, more reports are lost, and it may gain more.

The first condition for trailers was a loss on a third of the sockets. Quiet rounds had too few records for that, and gained nothing.

## Cost and privacy

A trailer has 24 bytes, or about 130 with its headers and its acknowledgement. A server sends them only if the records of over a twentieth of its peers were recently 150 ms late, and not in an overload. Lossless networks
thus send none. Whether one is sent depends on the step, on the delays of the links, and on the time of the next record. None of those depends on mail.
