# What the fixes after 0.4.0 cost a healthy network

*Models ran these comparisons.* Two builds alternated, three runs each, on a virtual machine with 32 AMD EPYC cores. Each run had 30 server processes and 200 clients,
and no groups or faults. The comparisons differ in their workloads or builds, so only the columns of one table are comparable.

## From 0.4.0 (db64b1d3) to f69f0125

| median of three | before | after |
|---|---|---|
| Busiest server, MB per round | 9.570 | 9.568 |
| Busiest client, bytes per round | 63,297 | 63,313 |
| A server's CPU per round, s | 0.230 | 0.225 |
| Peak RSS, MB | 44.73 | 45.32 |
| Deadline to commit, p50, s | 0.297 | 0.290 |

## From f69f0125 to 34a7530c

The earlier build generated the workload, and the data was on a tmpfs.

```sh
cargo build --release --locked -p qpost-lab
qpost-lab workload --servers 30 --clients 200 --rounds 12 --seed 5 --absent-fraction 0 --burst-probability 0 --output W
qpost-lab run --workload W --dir D --round-seconds 2 --max-drain-rounds 12 --history H --report R
```

| median (range) | before | after |
|---|---|---|
| Busiest server, MB per round | 9.69 (9.64 to 10.74) | 9.64 (9.59 to 9.69) |
| Busiest client, bytes per round | 62,217 (62,217 to 77,592) | 62,217 in all |
| Highest server CPU per round, s | 0.231 (0.231 to 0.394) | 0.226 (0.224 to 0.235) |
| Peak RSS, MB | 47.1 (45.8 to 56.1) | 46.0 (45.2 to 46.9) |
| Deadline to commit, p50, s | 0.348 (0.346 to 0.404) | 0.343 (0.342 to 0.348) |

Every run read all 103 messages and passed the checker. Other tenants of the host disturbed the first run of each build, which gives all maxima of the earlier one. No difference shows.

## From 0.4.0 (db64b1d3) to 95ee7252

The commands are those above, with development builds at optimization level 2. All six runs passed the checker.

| median (range) | before | after |
|---|---|---|
| Median server, MB per round | 9.02 (9.01 to 9.09) | 9.16 (9.07 to 9.17) |
| Busiest server, MB per round | 9.68 (9.66 to 9.71) | 9.70 (9.65 to 9.79) |
| Busiest client, bytes per round | 62,200 in all | 62,217 in all |
| Median server CPU per round, s | 0.269 (0.263 to 0.295) | 0.285 (0.265 to 0.286) |
| Peak RSS, MB | 51.1 (49.6 to 51.4) | 50.3 (50.1 to 50.5) |
| Deadline to commit, p50, s | 0.378 (0.377 to 0.394) | 0.386 (0.376 to 0.395) |
| Rounds of the slowest message | 11 (11 to 12) | 13 (11 to 15) |

Only the clients' bytes have ranges that do not overlap. A network of this size has neither sweeps of a full dropbox nor partitions, whose [calculated costs](bugs/l14-bursts-expire.md) are much larger.

## From 0.4.0 (db64b1d3) to a776756c

The commands and the build profile are those of the previous table. All six runs read all 103 messages, and passed the checker.

| median (range) | before | after |
|---|---|---|
| Median server, MB per round | 9.01 (9.01 to 9.16) | 9.04 (9.01 to 9.16) |
| Busiest server, MB per round | 9.64 (9.61 to 9.68) | 9.64 (9.61 to 9.67) |
| Busiest client, bytes per round | 62,200 in all | 62,217 in all |
| Median server CPU per round, s | 0.264 (0.244 to 0.266) | 0.263 (0.250 to 0.263) |
| Peak RSS, MB | 49.6 (49.5 to 50.3) | 51.1 (50.6 to 51.4) |
| Deadline to commit, p50, s | 0.374 (0.361 to 0.375) | 0.377 (0.369 to 0.378) |
| Rounds of the slowest message | 11 in all | 11 (11 to 13) |

Only the clients' bytes and the peak RSS, which is 3% higher, have ranges that do not overlap.

## Whole rows

30 servers have no whole rows, so these figures lack the cost of H437. One run of each build had `--servers 80` and `--round-seconds 4`, but **the pair does not measure that cost**.
The host starved the earlier build's run, which read all mail, and exited with an error whose text was not kept.

| one run | f69f0125, starved | 34a7530c |
|---|---|---|
| Busiest server, MB per round | 2.92 | 2.91 |
| Busiest client, bytes per round | 73,090 | 61,594 |
| Time that the 32 cores waited for the host, s | 1,586 | 498 |
