# The cost of a round against 0.3.0

*A model ran this comparison and wrote this entry.*

## Problem

The savings since 0.3.0 were measured one at a time. With 200 servers and 2,000 clients, their sum had to cut the busiest server's bytes and the peak memory
by 20%, and the CPU time by 15%. **It cuts them by 27%, 36% and 36%. The busiest client moves 11% more bytes.**

## Method

- 0.3.0 is `e2af560`, and the candidate is `0abe19c7`. Later commits are not measured, such as `3b425b9c` and `b188c86d`, which change the polls.
- The two release builds alternated, three runs each, on an otherwise idle virtual machine (32 AMD EPYC cores, 128 GiB), over loopback, with the data on a tmpfs.
  No run was discarded or repeated. Each build has its own release profile, and the candidate's compiles a crate as one unit.
- Rounds last 12 s. After 10 warm-up rounds, which let [wide lanes](wide-lanes.md) start, 8 are measured, which is one batch of preparations. The run then drains.
- The seed is new. The load is typical, without bursts: 763 messages for 346 recipients, of which the busiest five get 44, 41, 39, 36 and 29.
  Lengths are capped at 4,000 bytes to shorten the drain. 0.3.0 generated the workload, whose SHA-256 began with `7188df3c5d4dae43` in all six runs.
- All clients are online, there is no churn, and the dropbox starts empty. The figures therefore include no repair, no scan of a full window and no fallback.

```sh
cargo build --release --locked -p qpost-lab   # in a checkout of each commit
../0.3.0/target/release/qpost-lab workload --servers 200 --clients 2000 --rounds 8 --seed 728461 --absent-fraction 0 --burst-probability 0 |
  jq -c 'if .bytes > 4000 then .bytes = 4000 else . end' > W
target/release/qpost-lab run --workload W --dir "$(mktemp -d /dev/shm/q.XXXX)/D" --round-seconds 12 --warmup-rounds 10 --max-drain-rounds 20 \
  --upload-mbit-per-second 1000 --history H --report R
```

## Runs

Bytes and CPU are each node's means over the measured rounds. A server's bytes are those sent or received at its sockets, whichever is larger; a client's are
the sum. A pair is the median and the maximum. *Host wait* is the time that the 32 virtual CPUs together waited for physical ones.

| run | build | server MB | client KB | server CPU s | peak RSS MB | deadline to commit, s | rounds to read: p50, p99, max | host wait, s | checker |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 14.08, 14.79 | 63.5, 63.5 | 1.197, 1.255 | 90.3 | 2.45, 2.92 | 3, 11, 12 | 44 | passes |
| 2 | candidate | 10.30, 11.00 | 67.1, 70.4 | 0.747, 0.788 | 57.2 | 1.90, 2.02 | 3, 10, 13 | 7 | passes |
| 3 | 0.3.0 | 14.20, 15.02 | 63.5, 63.5 | 1.122, 1.186 | 89.2 | 2.30, 2.45 | 3, 14, 18 | 10 | passes |
| 4 | candidate | 10.37, 11.02 | 67.1, 70.4 | 0.709, 0.760 | 57.2 | 1.81, 1.99 | 3, 7, 8 | 2 | passes |
| 5 | 0.3.0 | 14.23, 15.03 | 63.5, 63.5 | 1.086, 1.170 | 89.8 | 2.19, 2.28 | 3, 11, 13 | 6 | passes |
| 6 | candidate | 10.33, 11.06 | 67.1, 70.4 | 0.710, 0.754 | 57.5 | 1.81, 1.87 | 3, 9, 14 | 3 | passes |

In every run, all 763 messages were read, and all 8 measured rounds committed without an aborted attempt.

| median (range) | 0.3.0 | candidate | change | limit |
|---|---|---|---|---|
| Busiest server, MB | 15.02 (14.79 to 15.03) | 11.02 (11.00 to 11.06) | -27% | -20%: met |
| Peak RSS, MB | 89.8 (89.2 to 90.3) | 57.2 (57.2 to 57.5) | -36% | -20%: met |
| Highest server CPU, s | 1.186 (1.170 to 1.255) | 0.760 (0.754 to 0.788) | -36% | -15%: met |
| Median server's CPU, s | 1.122 (1.086 to 1.197) | 0.710 (0.709 to 0.747) | -37% | |
| Median client, KB | 63.5 | 67.1 | **+6%** | |
| Busiest client, KB | 63.5 | 70.4 | **+11%** | |
| Deadline to commit, median round, s | 2.30 (2.19 to 2.45) | 1.81 (1.81 to 1.90) | -21% | |
| Rounds from queued to read, p50 | 3 | 3 | none | |
| The same, p99 | 11 (11 to 14) | 9 (7 to 10) | -2 | |
| The same, maximum | 13 (12 to 18) | 13 (8 to 14) | none | |

The candidate's worst run against the best of 0.3.0 also meets the limits, with -25%, -36% and -33%.

## Bytes by step

Mean KB of payload that a server sends per round, as the median of three runs. Only steps above 150 KB were recorded. The candidate's `addresses` shows that
its lanes were wide.

| step | 0.3.0 | candidate |
|---|---|---|
| `poll return` | 2,798 | 2,168 |
| `relay` | 2,216 | 784 |
| `first_stage` | 1,530 | 1,115 |
| `second_stage` and `mailboxes`; the candidate's `results` | 2,053 | 1,989 |
| `rows` | 1,006 | 976 |
| `poll_selectors` | 998 | 490 |
| `input` | 817 | 764 |
| `addresses` | 660 | 279 |
| `product_check` | 402 | 176 |
| `mailbox return` | 316 | 172 |
| `forward` | 190 | **222** |

## What missed

- **Clients move more bytes.** These runs do not attribute the increase to a change.
- **Single rounds cost more than the mean.** In one measured round of each run, a server of the candidate moved 15.3 to 15.5 MB, and in another 13.5 to 13.6.
  The first two warm-up rounds reached 19.0 to 20.7 MB. The report of 0.3.0 has no figures per round to compare.

## Against the first version

`baseline` (`bbc9ce5`) and `e3cc622f` alternated in the same way, with the new seed 590317. `baseline` generated the workload (`3e1616059e73d0d0`), and ran
with 4 rounds of warm-up and without pacing, which it lacks. Every run read all 765 messages, aborted no round, and passed the checker.

| run | build | server MB | client KB | server CPU s | peak RSS MB | deadline to commit, s | rounds to read: p50, p99, max | host wait, s |
|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | 25.57, 25.61 | 75.7, 75.7 | 0.808, 0.866 | 126.8 | 5.11, 5.38 | 2, 4, 5 | 36 |
| 2 | `e3cc622f` | 10.38, 10.92 | 67.1, 67.1 | 0.797, 0.840 | 60.9 | 2.03, 2.12 | 3, 11, 14 | 29 |
| 3 | `baseline` | 25.52, 25.56 | 75.7, 75.7 | 0.781, 0.847 | 123.6 | 4.83, 5.36 | 2, 4, 4 | 11 |
| 4 | `e3cc622f` | 10.41, 10.92 | 67.1, 70.4 | 0.751, 0.791 | 60.9 | 1.91, 1.99 | 3, 8, 13 | 8 |
| 5 | `baseline` | 25.53, 25.56 | 75.7, 75.7 | 0.699, 0.753 | 105.7 | 4.32, 4.78 | 2, 4, 7 | 6 |
| 6 | `e3cc622f` | 10.47, 11.04 | 67.1, 70.4 | 0.757, 0.812 | 57.1 | 1.94, 2.02 | 3, 9, 13 | 7 |

The busiest server moves 57% fewer bytes, in half the memory. The ranges of the CPU times overlap. **Reading is slower: the median is 3 rounds instead of 2,
and the p99 is 9 instead of 4.** That is the price of polls that do not depend on the mail ([against-baseline.md](against-baseline.md#why-reading-is-slower)).
