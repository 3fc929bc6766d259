# A volunteer's monthly traffic limit

A model built and measured this, and another model reviewed it.

## Problem

A server of the reference network moves over 2 TB a month. A volunteer with a smaller allowance could only declare a slow uplink, which also
delays its messages, or stop the server by hand.

## When to ask for light work

| option | result |
|---|---|
| From 80% of the limit | Not built. A server whose limit is half of its full traffic would save nothing for 12 days, and pause before the month ends. |
| When the measured rate projects over the limit | Not built. It needs the rate of full work, which a light server cannot measure. |
| **While the used fraction of the limit exceeds the elapsed fraction of the month** | No stored rate. In the unit test, a limit of 82% gives 20 days of full and 11 of light work, and no pause. |

The request is a separate field of the link status. Reusing `is_lagging` would make layers stop waiting for the server, and a lower declared rate
would pace its messages. Slow links keep their priority for the t light roles.

In a simulation of 20 servers and 20 clients, a light server moved 7.0 MB in the rounds in which another moved 32.2 MB, and took part in every commit.
The fraction at 500 servers was not measured.

## Counting headers

Providers count packets, and the server counts bytes at its sockets. A fixed factor was built first. It fails for light work, which omits
the large messages and keeps the small ones. The server now counts a segment for each socket transfer or 1,428 bytes, and an acknowledgement for each segment.

With 10 real servers in a network namespace at an MTU of 1,500, that added 12.4% to the socket bytes. The interface's packets had 7.5% of headers (one run).

## When to leave

A fixed reserve of the limit is too small for a small allowance or a burst of repair. The server therefore stores the most bytes that it has moved within
the duration of a leave. It begins to leave when three times that remain, and stops without a handover when one remains. The decision depends only on the stored
log, so a restart does not undo it, and `server status` needs no flag from the process.

## Not solved

- Anybody who sends bytes to a server can use up its limit.
- Servers with equal limits and reset days pause together. The monitor names those that ask for light work, but its margin counts them until they have left.
- The monitor calls a departed server paused only if its history has that server's request for light work. A reason in the ledger's record of the departure would need no history.

## The behavior in detail

This describes commit e3cc622f.

### Limit the traffic

Set `monthly_traffic_limit_gb` in `server.toml`, and restart the server. `server status` shows how much of it is used, and
`--json` has that as `traffic_budget`.

- While the server has used more of the limit than has passed of the month, it asks for light work, which omits most of the
  shuffle, the polls and repair. At most a fifth of the servers get light work, and slow links come first.
- Shortly before the limit, it hands over its work and leaves the network. Keep the process running: it has no traffic, and returns
  with its data when the next month begins. To return earlier, raise the limit and restart it.

The count has the bytes at the sockets, and an estimate of their packet headers. It omits other programs, and up to 20 s before a
crash. It is stored in `traffic.json`, and starts from zero without that file. Prefer a limit that lasts the month with light work,
since servers that pause at the end of a month are all absent together. Anybody who sends bytes to the server can use up its limit.
