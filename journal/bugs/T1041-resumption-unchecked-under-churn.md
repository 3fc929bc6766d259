# T1041: the resumption was never checked under churn

**Found by** a model that read why a collapsed network had not failed the `resumption` check.

**Cause.** The check ended at a run's first event other than a crash, a pause or a return. Churn has joins, so any realistic workload turned it off.
It also started only above a loss of 20%.

**Fix.** A join replaces a server that is down, and a graceful stop counts as one that is down. The tolerance is relative to the servers that ran before
the loss. A loss counts from a fifth, rounded down.

**Test.** `resumption_is_checked_from_a_loss_of_20_percent_and_under_churn`. Release 0.5.0 was simulated with 60 servers on links of 4 and 1 Mbit/s and 240
clients, one replacement, and then the silent loss of 18 fast servers. It commits nothing in the next 7 rounds. Its own checker reports no `resumption`
violation, and this one 480: each client neither sends nor reads. After the loss of 12 servers, both pass it.
