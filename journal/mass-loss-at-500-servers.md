# The loss of 30% of 500 servers

A model made this run.

## Question

Do sending and reading resume within 6 rounds of 60 s when 150 of 500 servers are killed, with 5,000 clients at saturated load, a prefilled
dropbox and newcomers that still repair?

One machine cannot answer it. With 32 cores and 125 GB, [this size](five-hundred-servers-on-one-machine.md) needed rounds of 90 s without any repair,
and ran out of memory with 0.02 days of rows. Runs of 100 servers there cannot show the congestion of the narrowest replies, or the tail of 5,000 clients.

The smallest cluster has about 100 cores: the servers need about 2,000 processor seconds per round, most of them in a third of it.

## Run

The product code was that of f065ba0c, at optimization level 2. Twelve machines of 8 cores ran the servers, and two the clients, on links without added
delay, loss or limit. The workload was `--scenario mass-loss --servers 500 --clients 5000 --seed 1`, with `--prefill-days 0.5 --steady-repair`.
150 servers were killed in round 4, and one more was paused from round 7 to 13. It ran once, and used 75 core-hours.

**Rounds and sending resumed in time, but the history does not pass the checker.**

| measure | result |
|---|---|
| Rounds committed | 18 of 18, a median of 24 s and at most 57 s after the deadline |
| Rounds until each of 4,747 senders delivered new mail | A median of 2, and at most 3 |
| Rounds until each of 2,269 recipients read new mail | A median of 3, and 6 at p99. **Eight took 7 or 9.** |
| Messages read when the run was stopped, in round 32 | **86,121 of 88,111**, none twice or out of order |
| Bytes per round, median and busiest established server | 41 and 44 MB, of which repair is 1.5 |
| CPU per round, and peak memory | 4.6 s, and 207 MB |

- Each of the eight had read older mail by round 8. No mail was read in rounds 4 and 5, so their new mail probably waited behind that backlog.
- The 1,990 unread messages were for 557 recipients, and from every round of the workload. About 170 were read per round. The probable cause is that their
  rows had left the dense levels of the window, after which the next scan can be 34 rounds away. By that estimate the drain needs until about round 75.
  The run would have ended in round 50, so it was stopped early. A repetition needs `--max-drain-rounds 70`.
- Nothing was read in rounds 12, 20 and 24, and 25 messages in round 28. For round 12, both poll attempts aborted, since 249 to 274 servers remained for
  a layer that needs 276. No server logged an abort for the others, and their cause was not established.
- An outage still enlarges each survivor's work: the plan has 27 MB for the mean healthy server, with a full dropbox. The largest steps were selectors (6.0 MB),
  relaying (3.9), poll replies (3.7), mailboxes (2.6), rows (2.5) and the two stages (4.9).
