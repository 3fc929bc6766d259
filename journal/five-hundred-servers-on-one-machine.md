# 500 servers and 5,000 clients on one machine

The third attempt passed the checker. [performance.md](#summary-and-commands) has its commands and figures.

**Attempt at a8492d7.** 32 cores and 125 GB, a tmpfs, rounds of 100 s and `--prefill-days 0.02`. The workload was
`--rounds 14 --seed 1 --kill-fraction 0.2 --fault-round 2`, with a restart of the 100 killed servers in round 10.

- Compilers shared the cores, and the priority that was meant for the run had no effect until round 4. Rounds 0 to 2 did not commit in
  time, and most clients skipped submissions in rounds 2 to 4, which breaks `uniform_traffic`. That is the open bug H15.
- With priority, the 400 servers committed the backlog, and then each round 14 to 16 s after its deadline.
- The commit after the servers' return took 53 s, and 63 messages were read in that round instead of about 300.
- The run was stopped in round 20 to free the machine, with 2,935 of 3,124 messages read. Of the others, 188 were for 15 recipients that were
  reading a backlog, and one was still being sent. No message was read twice or out of order.

**Attempt at 40582b1.** The same workload with rounds of 80 s, on 23 cores with priority.

- Rounds 0 to 9, of which 8 had 20% down, committed 14 to 20 s after their deadlines. The commit after the return took 58 s.
- The machine then ran out of memory, and nothing more was committed. The run was stopped in round 16, with 1,541 of 3,124 messages read.
- It needed over 115 GB: 159 MB for each server that had run throughout, 11 GB for the clients, and 37 GB of tmpfs. Compilers took the rest.

**Run at 395c817.** The same workload with rounds of 90 s, on 32 cores with priority. To fit the memory, it had half the prefill (6,005 rows),
`MALLOC_ARENA_MAX=2` and swap space, of which the machine used 2 GB. A few compilers ran beside it at idle priority.

- All 3,124 messages were read by round 31, no round aborted, and the checker passed. It counted 3 rounds as unhealthy.
- Rounds committed 12 to 14 s after their deadlines with 20% down, and 15 to 18 s with all up. The two after the return took 35 and 43 s.
- No message was read in round 11, the first after the return. No server logged a warning about polls. This resembles the late replies below,
  but the cause was not established for this run.

## The slow round after the return

The shared processors explain it. The servers together used about 1,100 processor seconds in the round before their return, and 2,000 in the round after it: 5.5 s
for each returning server, and 3.7 s for each other. No poll attempt aborted. The replies arrived 0.7 rounds late, after the clients had chosen their next
fetch, so those repeated a half.

In a simulation of 60 servers with processors and links of their own, 12 returned after 8 rounds. The next commit took 3.2 s instead of 2.7 s, and the
polls of every round were answered. Their crash had cost more, with a commit of 4.0 s.

## Summary and commands

Commit 395c817 **passes the checker** with 500 server processes and 5,000 clients on loopback. The run needs 32 cores,
about 100 GB of memory including a tmpfs, and 52 minutes. Rounds last 90 s, the dropbox starts with 6,005 rows, and 100 servers are down for 8 rounds.

| measure | measured |
|---|---|
| Messages read | 3,124 of 3,124 |
| Rounds from saved to delivered, at most | 1 |
| Rounds from queued to read, median and p99 | 3 and 4 for single cells, 3 and 13 for all messages |
| Deadline to commit, with 20% down | 12 to 14 s |
| The same in the two rounds after their return. Nobody read in the first. | 35 and 43 s |

```sh
qpost-lab workload --servers 500 --clients 5000 --rounds 14 --seed 1 --kill-fraction 0.2 --fault-round 2 --output W
# Add a `server_restart` event for each killed server, in round 10 with offset 0.5 and its disk kept
MALLOC_ARENA_MAX=2 qpost-lab run --workload W --dir D --round-seconds 90 --prefill-days 0.01 --max-drain-rounds 80
```
