# T4: the promise check passed only with a drain of 12 rounds

**Found by** a model that read [the check's record](../promise-check.md#the-check-of-020-on-separate-machines). An earlier build had failed with 6 rounds.

**Cause.** Byzantine receivers failed the polls whenever the margin for them lapsed, which [is fixed](h14-failed-polls.md).

**Result.** The original workload was not kept, so a model wrote one of the same size and kinds of fault, and ran it on the simulation:
40 servers, 200 clients, 44 rounds of 20 s, 100 ms round trips and 1% loss. Four servers have 5 Mbit/s, and four are Byzantine in different ways. The
other faults are churn, wiped and stale disks, stalls, two partitions and a crash of all servers. With a drain of 6 rounds, seeds 1 to 3 each read all
1,144 messages, and kept every promise of the lab's checker. The original check's own checker and real machines were not used.

**Tests.** `forty_servers_under_combined_faults_drain_within_six_rounds` takes minutes, and runs with `--ignored`. CI runs
`twenty_servers_under_combined_faults_drain_within_six_rounds`.
