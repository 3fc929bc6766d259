# 500 servers and 5,000 clients on one machine

No such run with 20% down has passed the checker yet.

**Attempt at a8492d7.** 32 cores and 125 GB, a tmpfs, rounds of 100 s and `--prefill-days 0.02`. The workload was
`--rounds 14 --seed 1 --kill-fraction 0.2 --fault-round 2`, with a restart of the 100 killed servers in round 10.

- Compilers shared the cores, and the priority that was meant for the run had no effect until round 4. Rounds 0 to 2 did not commit in
  time, and most clients skipped submissions in rounds 2 to 4, which breaks `uniform_traffic`. That is the open bug H15.
- With priority, the 400 servers committed the backlog, and then each round 14 to 16 s after its deadline.
- The commit after the servers' return took 53 s, and 63 messages were read in that round instead of about 300.
- The run was stopped in round 20 to free the machine, with 2,935 of 3,124 messages read. Of the others, 188 were for 15 recipients that were
  reading a backlog, and one was still being sent. No message was read twice or out of order.

Memory and tmpfs together took about 80 GB. The next attempt needs an otherwise idle machine for about an hour.
