# Where a server's CPU time goes

`perf record` sampled 20 of 100 release-built servers for three rounds, with 1,000 clients, on loopback and a machine at a load of 100 to 200.
They used 0.69 s each per round. The run had no drain and read no message, so it is a profile and no check. The second column is from a run of
500 servers and 5,000 clients on separate machines, at 4.3 s per round.

| share of the samples | 100 servers | 500 |
|---|---|---|
| Kernel | 23% | 45% |
| Of which copies to user space, from files and sockets | 0.4% | 9% |
| Allocation, `memset` and `memmove` | 14% | 13% |
| Matrix products | 23% | 4% |

Messages grow with the servers, and arithmetic with the clients per server. At 62 µs each, the 40,000 messages of a round at 500 servers take 2.5 s,
which alone misses the target of 2 s.

| part, at 500 servers | seconds per round | action |
|---|---|---|
| Repair | 0.62, then 0.35, from its measured requests | [Fewer and cheaper fingerprints](steady-repair.md) |
| Consensus without its transport | 0.035 per block, and two blocks per round | None. Batch verification accepts signatures that strict verification refuses, so validators could disagree. |
| 31-bit packing | 1.1% of the first profile | It now works on words instead of bytes, since repair uses it too. Its own gain was not measured. |

## A silent proposer

A proposer that lacked the commit's result, or had stopped, cost the whole timeout of 6 s. Servers announce each result that they hold, so one
that has not when a commit quorum has now gets an eighth of it. Tendermint's safety does not depend on timeouts. With 7 simulated validators and a
timeout of 0.8 s, such a block took 210 ms instead of 910. A proposer that announces and then stays silent still costs all of it.
