# The time table

## The problem

Choosing what to speed up needs, for each phase, when the servers finished, what they did until then, and why the last ones were last. For
release 0.5.0 that took debug logs of every server, a sampling script on each machine, and scripts that joined them. Waiting was only the
remainder of overlapping figures, and so a lower bound. [The manual](../docs/time-table.md) describes what replaced that.

## Options

| question | option | result |
|---|---|---|
| Where the data comes from | Debug logs | Rejected. Their format is no interface, and a run without the right filter has nothing. |
| | **The observer's events, in the run's record** | The server needed no new hook. The record already survives a killed machine and is merged. |
| When counters are read | At each phase's start | Rejected. The time at which 90% have finished is known only after the merge. |
| | **240 times per round** | Any interval can be averaged afterwards. |
| | Thread states at 100 Hz | Not built. It would observe blocking directly, for an estimated 1% of a core, where a server uses 7%. |
| What counts as waiting | The remainder | Rejected. The resources overlap, so it can be negative. |
| | **The attempt's own waits, and the samples in which nothing is busy** | Two observed figures. The first includes a server's own transfers, and the second excludes them. |
| Which bytes the limit counts | The least bytes of the [roofline](roofline.md) | They exist for two sizes only. |
| | The plan's | It assumes a full dropbox, so it is no lower bound of other runs. |
| | **The lesser of the plan's and the run's, by step** | Any size. It counts mean bytes and no arithmetic, so it does not equal the roofline's 3.8 s, which are one dealer's. |
| Why a server was last | The causes of the last tenth alone | Misleading. In one fleet 33% of the last to finish the shuffle had slow links, and so had 33% of all. |
| | **Beside each cause's share of all servers** | In the same run, all of the last to publish rows had slow links. |

## Size

| run | record per server and round | for 500 servers and 25 rounds |
|---|---|---|
| 20 servers on processes, 30 s rounds, mostly idle | 1.1 KB | 13 MB, extrapolated |
| That record copied to 500 servers on 100 machines, with random samples, waits and latencies | 3.3 KB | 39 MiB, without the clients' records |

The second is close to the worst case, since random samples do not compress. Its table took 6 s and 590 MB.

## What went wrong

- The first version counted an attempt if any server had entered it. A server that a manifest leaves out enters the retry alone, so healthy rounds
  showed two. An attempt now counts if over half as many servers entered it as the round's largest.
- A trace lacks a wait that fails, so a network without a quorum showed no waiting at all. For the shuffle, the table now takes the failed wait for
  `ready` or the manifest from the attempt's start and end.
- A sample counts bytes as they enter a socket's buffer, so a link could be over 100% busy. The excess now carries over to the next samples.

## Uneven fleets

A simulated link already had a queue per direction. Real servers share a machine, so a limit on its interface cannot tell them apart, and `tc` needs
root. Each process therefore queues its own sockets' bytes, at most 16 KB per connection at a time. That models rates, but neither losses nor TCP's
reaction to them. The founders' rates are stratified, because 20 independent draws from 2 to 1,000 Mbit/s have no link under 4 Mbit/s in one run of ten.
