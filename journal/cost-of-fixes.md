# What the fixes after 0.2.0 cost a healthy network

Three alternating runs of each build, on 32 idle AMD EPYC cores, with the data on a tmpfs. The newer build has the fixes up to "Select no entry of
the previous query".

```sh
qpost-lab workload --servers 40 --clients 300 --rounds 10 --seed 5 --absent-fraction 0 --burst-probability 0 --output W
qpost-lab run --workload W --dir D --round-seconds 3 --history H --report R
```

| per round: median (range) | 0.2.0 | with the fixes |
|---|---|---|
| Busiest server, MB | 7.84 (7.83 to 7.87) | 7.86 (7.84 to 7.88) |
| Client, bytes | 61,445 | 61,447 |
| Median server's CPU, s | 0.284 (0.277 to 0.285) | 0.283 (0.280 to 0.288) |
| Deadline to commit, p50, s | 0.267 (0.262 to 0.268) | 0.267 (0.260 to 0.267) |

Every run read all 143 messages. A tmpfs hides the added fsyncs, the lab's clients have no mirrors, and the dropbox is too small for long fetches,
so those costs are not in these figures. Each bug's file states them.

## The later fixes

The same method, from "Record the unconfirmed leads" to "Explain why no verifier can refuse an unused restart order". Other tenants of
the host disturbed one run of each build.

| per round: median (range) | before | after |
|---|---|---|
| Busiest server, MB | 7.86 (7.83 to 7.87) | 9.22 (9.14 to 9.24) |
| Client, bytes | 61,447 | 61,474 |
| Median server's CPU, s | 0.258 (0.245 to 0.259) | 0.287 (0.273 to 0.303) |
| Deadline to commit, p50, s | 0.247 (0.244 to 0.247) | 0.255 (0.246 to 0.283) |

Every run read all 143 messages. The replicas of L19 probably cause most of the added bytes. No fix was measured alone.

## The fixes of restarts, restores and overload

The same method, from "Show the read latency at which the test of corrupted steps fails" to "Require every other promise in T8's test, and list L73".
Other tenants of the host disturbed most runs, so the times show no difference either way.

| per round: median (range) | before | after |
|---|---|---|
| Busiest server, MB | 9.14 (9.13 to 9.17) | 9.10 (9.08 to 9.11) |
| Client, bytes | 61,474 | 61,474 |
| Median server's CPU, s | 0.342 (0.279 to 0.366) | 0.354 (0.300 to 0.360) |
| Deadline to commit, p50, s | 0.308 (0.254 to 0.318) | 0.310 (0.264 to 0.310) |

Every run read all 143 messages.

## The last fixes before 0.3.0

The same method, from "List the feigned overload as a bug, not as a limit" to "Show H164 in a test that is expected to fail".

| per round: median (range) | before | after |
|---|---|---|
| Busiest server, MB | 9.22 (9.17 to 9.23) | 9.22 (9.13 to 9.22) |
| Client, bytes | 61,474 | 61,474 |
| Median server's CPU, s | 0.278 (0.273 to 0.281) | 0.278 (0.276 to 0.287) |
| Deadline to commit, p50, s | 0.256 (0.255 to 0.260) | 0.257 (0.256 to 0.263) |

Every run read all 143 messages.
