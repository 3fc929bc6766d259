# Against 0.1.0 and the first version

## Problem

0.2.0 publishes every cell and polls public columns, so that nothing that servers see depends on the mail. Its optimizations were
measured one at a time. This entry measures the sum of both against the two earlier versions, with every message checked.

At saturated load, the busiest server moves 4% more bytes than in 0.1.0, and 62% fewer than in the first version. The median
server uses 17% less CPU than in 0.1.0. **Reading is slower: the p99 rose from 4 rounds to 11.**

## Method

- `baseline`, the first version, is `bbc9ce5`. 0.1.0 is `d43b960`. The candidate is `65b5772`. Later commits are not measured,
  such as `aa63282`, which builds requests apart from the work on mail, and `90bfb88`, which changes the pacing.
- Each comparison alternated two release builds, three runs each, on its own virtual machine (32 AMD EPYC cores, 126 GiB), over
  loopback. No run was discarded or repeated.
- 100 servers, 1,000 clients, all online, threshold 20. Rounds last 8 s. Each run has 2 warm-up rounds and 8 measured ones, which
  is the length of one batch of preparations. It then drains.
- The load is saturated: 8,000 messages. That is the **most favorable load for the candidate's bytes**, because the older builds
  move fewer at a lower load, and it does not. It is the least favorable for its read latency.
- Recipients are skewed: the busiest gets 44 messages, the median one 4, and the busiest tenth 44% of all. Each build generated the
  workload, and its SHA-256 began with `72393b4a5924c45c` in all 12 runs.
- There is no churn and the dropbox starts empty, so the figures include no repair and no scan of a full window.

```sh
cargo build --release -p qpost-lab
lab=target/release/qpost-lab
$lab workload --servers 100 --clients 1000 --rounds 8 --seed 41 --absent-fraction 0 --load saturated --output W
# baseline has no pacing, and runs without --upload-mbit-per-second
$lab run --workload W --dir D --round-seconds 8 --max-drain-rounds 24 --upload-mbit-per-second 1000 --history H --report R
```

## Runs

Bytes and CPU are per measured round. A server's bytes are those sent or received at its sockets, whichever is larger; a client's are
the sum. A pair is the median and the maximum. *Host wait* is the time that the 32 virtual CPUs together waited for physical ones.

| run | build | server MB | client KB, max | server CPU s | peak RSS MB | deadline to commit, s | rounds to read: p50, p99, max | drain rounds | host wait, s | checker |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.1.0 | 10.66, 10.67 | 55.5 | 0.68, 0.70 | 63.7 | 1.38, 1.43 | 2, 4, 4 | 1 | 6 | passes |
| 2 | candidate | 10.65, 11.06 | 61.3 | 0.57, 0.59 | 58.7 | 1.01, 1.15 | 3, 11, 15 | 13 | 20 | passes |
| 3 | 0.1.0 | 10.67, 10.69 | 55.5 | 0.68, 0.71 | 63.3 | 1.38, 1.63 | 2, 4, 4 | 1 | 6 | passes |
| 4 | candidate | 10.67, 11.07 | 61.3 | 0.57, 0.59 | 59.5 | 1.02, 1.09 | 3, 11, 15 | 13 | 8 | passes |
| 5 | 0.1.0 | 10.64, 10.66 | 55.5 | 0.69, 0.71 | 63.0 | 1.40, 1.49 | 2, 4, 4 | 1 | 4 | passes |
| 6 | candidate | 10.68, 11.07 | 61.3 | 0.57, 0.59 | 59.2 | 1.02, 1.08 | 3, 10, 15 | 12 | 6 | passes |
| 7 | baseline | 28.97, 28.99 | 69.8 | 0.61, 0.64 | 93.8 | 2.20, 2.38 | 2, 8, 15 | 13 | 10 | passes |
| 8 | candidate | 10.66, 11.05 | 61.3 | 0.53, 0.55 | 59.1 | 0.94, 1.11 | 3, 11, 18 | 16 | 869 | **fails** |
| 9 | baseline | 14.88, 15.66 | 69.6 | 0.60, 0.66 | 117.3 | 24.48, 28.09 | 14, 28, 30 | 24 | 3,842 | **fails** |
| 10 | candidate | 10.70, 11.12 | 61.3 | 0.63, 0.66 | 60.1 | 1.62, 1.74 | 3, 11, 14 | 11 | 977 | passes |
| 11 | baseline | 28.87, 28.89 | 69.8 | 0.65, 0.69 | 93.1 | 2.96, 3.24 | 2, 7, 13 | 10 | 454 | passes |
| 12 | candidate | 10.69, 11.11 | 61.3 | 0.60, 0.62 | 59.6 | 1.35, 1.47 | 3, 10, 22 | 20 | 539 | passes |

Except in run 9, all 8,000 messages were read, and all 8 measured rounds committed without an aborted attempt. The second machine's
host was overloaded from run 8 on, so the times and CPU of runs 8 to 12 are unreliable. That probably caused both failures; their logs
were not kept.

- **Run 8** has 11 violations of `uniform_traffic`, such as clients without a traffic entry in round 24. Commits took under a second
  in the drain until round 19. Then one took 6.9 s, and the progress lines of the last three rounds showed no further one.
- **Run 9** committed 3 of its 8 measured rounds, so its bytes are too low. 299 messages were unread when the drain reached its limit,
  which violates `no_loss`.

## Medians and ranges

| runs 1 to 6 | 0.1.0 | candidate | change |
|---|---|---|---|
| bytes, busiest server, MB | 10.67 (10.66 to 10.69) | 11.07 (11.06 to 11.07) | **+4%** |
| bytes, median server, MB | 10.66 (10.64 to 10.67) | 10.67 (10.65 to 10.68) | within the range |
| bytes per client, KB | 55.5 | 61.3 | **+10%** |
| CPU, median server, s | 0.682 (0.681 to 0.686) | 0.567 (0.566 to 0.572) | -17% |
| peak RSS, MB | 63.3 (63.0 to 63.7) | 59.2 (58.7 to 59.5) | -6% |
| deadline to commit, median round, s | 1.38 (1.38 to 1.40) | 1.02 (1.01 to 1.02) | -26% |
| rounds from queued to read, p50 | 2 | 3 | **+1** |
| the same, p99 | 4 | 11 (10 to 11) | **+7** |

| runs 7 to 12, with the failed ones | baseline | candidate | change |
|---|---|---|---|
| bytes, busiest server, MB | 28.89 (15.66 to 28.99) | 11.11 (11.05 to 11.12) | -62% |
| bytes, median server, MB | 28.87 (14.88 to 28.97) | 10.69 (10.66 to 10.70) | -63% |
| bytes per client, KB | 69.8 (69.6 to 69.8) | 61.3 | -12% |
| CPU, median server, s | 0.61 (0.60 to 0.65) | 0.60 (0.53 to 0.63) | the ranges overlap |
| peak RSS, MB | 93.8 (93.1 to 117.3) | 59.6 (59.1 to 60.1) | -36% |
| deadline to commit, median round, s | 2.96 (2.20 to 24.48) | 1.35 (0.94 to 1.62) | -54% |
| rounds from queued to read, p50 | 2 (2 to 14) | 3 | **+1** |
| the same, p99 | 8 (7 to 28) | 11 (10 to 11) | **+3** |

## Why reading is slower

The candidate saved messages as early as 0.1.0 and committed sooner, so the delay is the recipient's. A fetch now reads 6 of 12
[public columns](window-schedule.md), so a mailbox reads one cell of a column in 2 rounds. The 125 recipients with over 16 messages get
half of all mail, and their cells often share a column.

A model gave each message of this workload a random column, read it no earlier than 2 rounds after it was queued, and released it
in one of two orders. Its figures are medians of 200 seeds.

| | p50, p99, max | read by round 2 | by round 5 | by round 10 |
|---|---|---|---|---|
| Model: a message waits for its sender's earlier ones | 3, 9, 15 | 411 | 2,937 | 7,420 |
| Model: it waits for all earlier cells of its mailbox | 3, 11, 15 | 245 | 2,374 | 6,558 |
| Measured, the median of runs 2, 4 and 6 | 3, 11, 15 | 235 | 2,426 | 6,577 |

So the columns explain a p99 of 9. The other 2 rounds fit a wait for the mailbox's earlier rows, which was not traced in the
client. 7,934 of the 8,000 messages are the first from their sender to their recipient, so established conversations may differ.
[read-latency.md](read-latency.md) has the price of reading more columns.

## Before 0.1.0: half the first version's bytes, a third more CPU, later reads

### Problem

The first complete version sent 21 MB per server and round at 500 servers, against a target of 14 MB. The changes since
then were measured one at a time, mostly on smaller networks and a shared machine. This entry measures their sum, with
the cost of every feature added meanwhile.

### Method

- `baseline` is `bbc9ce59eaceda8586986168d4e6f9f11d6c76c7`. The candidate is `5264451b0f53beb67c279d0ce6b229795e615f9e`.
  Later commits are not measured, such as `97d9c95` and `0b1169e`, which change when clients poll.
- Both are release builds. They ran alternately, three times each, on one otherwise idle virtual machine (32 AMD EPYC
  cores, 126 GiB), over loopback. No run was discarded.
- 500 servers, 5,000 clients, all online, typical load (497 messages), threshold 100.
- Rounds last 40 s. Each run has 2 measured rounds. The warm-up took 2 rounds, and 3 in runs 2 and 4.
- There is no churn and the dropbox is nearly empty, so the figures include no repair and no scan of a full window. The
  targets assume both, so a figure below its target here does not show that the target is met.

```sh
cargo build --release -p qpost-lab
lab=target/release/qpost-lab
$lab workload --servers 500 --clients 5000 --rounds 2 --seed 3 --absent-fraction 0 --output W
$lab run --workload W --dir D --round-seconds 40 --max-drain-rounds 0 --history H --report R
```

Without a drain, the last messages are unread when the run ends. The checker therefore reports `no_loss` in all six runs,
and these runs do not show that every message arrives. It reported no other violation. Every measured round committed,
and no server reported an aborted attempt.

### Runs

Bytes and CPU are per round. A server's bytes are those sent or received, whichever is larger; a client's are the sum.
A pair is the median and the maximum over servers. Deadline to commit has the two rounds, shorter first.

| run | build | server MB | client KB, max | server CPU s | peak RSS MB | deadline to commit, s | read, of 497 | whole run: s, CPU s |
|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 21.70, 22.03 | 85.6 | 1.53, 1.83 | 76.3 | 21.8, 23.9 | 464 | 236, 4,932 |
| 2 | candidate | 10.99, 11.48 | 82.1 | 2.15, 2.41 | 62.7 | 16.8, 20.7 | 208 | 278, 7,354 |
| 3 | baseline | 20.92, 21.16 | 85.6 | 1.41, 1.80 | 74.7 | 21.8, 22.9 | 461 | 239, 4,671 |
| 4 | candidate | 9.71, 10.52 | 60.3 | 1.86, 2.09 | 56.8 | 15.5, 16.3 | 215 | 276, 7,050 |
| 5 | baseline | 21.19, 21.46 | 85.6 | 1.45, 1.74 | 75.4 | 21.4, 21.7 | 462 | 237, 4,675 |
| 6 | candidate | 9.61, 10.54 | 60.3 | 1.94, 2.20 | 57.4 | 16.5, 17.3 | 213 | 238, 6,077 |

| median of three runs | baseline | candidate | change | target |
|---|---|---|---|---|
| bytes, busiest server | 21.46 MB | 10.54 MB | -51% | 14 MB: below |
| bytes, median server | 21.19 MB | 9.71 MB | -54% | |
| bytes per client | 85.6 KB | 60.3 KB | -30% | 64 KB: below in two runs, **above in one** |
| deadline to commit, longer round | 22.9 s | 17.3 s | -24% | |
| peak RSS | 75.4 MB | 57.4 MB | -24% | 400 MB: below |
| CPU, median server | 1.45 s | 1.94 s | **+33%** | 1.5 s: **missed** |
| CPU, busiest server | 1.80 s | 2.20 s | **+22%** | |
| CPU of the whole run, clients included | 4,675 s | 7,050 s | **+51%**; +30% in run 6, which had as many rounds | |
| messages read when the run ends | 462 | 213 | **-54%** | |

The ranges of the two builds do not overlap in any row.

### Bytes by step

Mean KB of payload that a server sends per round, as the median of three runs. Other steps are below 100 KB in all builds.
The middle column is the [earlier comparison](#the-earlier-comparison).

| step | baseline | `86f8933` | candidate |
|---|---|---|---|
| `poll_replies` | 7,177 | 3,956 | 1,450 |
| `first_stage` | 2,030 | 1,453 | 921 |
| `second_stage` | 1,998 | 372 | 417 |
| `poll_digits` | 1,804 | 962 | 978 |
| `forward`, with the candidate's `relay` | 1,101 | 1,102 | 604 |
| `kept_cells` and `mailboxes`; the candidate's `kept_addresses` and `results` | 1,083 | 767 | 553 |
| `input` | 1,056 | 596 | 578 |
| `addresses` | 924 | 368 | 308 |
| `powers` | 633 | 606 | 594 |
| `poll return` | 493 | 493 | 395 |
| `poll forward` | 311 | 311 | 251 |
| `mailbox return` | 308 | 387 | 93 |
| `power_sums` | 303 | 303 | 301 |
| `permutations` | 250 | 107 | 147 |
| `ledger` | 248 | 263 | 241 |
| `keep_bits` | 155 | 16 | 15 |
| `degree_check` | 79 | below 100 | 151 |
| `syndrome_check` | 69 | below 100 | 119 |
| `witnesses` | absent | 312 | 403 |

[sliced-reshares.md](sliced-reshares.md), [merged-reshares.md](merged-reshares.md) and [client-bytes.md](client-bytes.md)
describe the savings. Poll replies remain the largest step, at 15% of the bytes. They also vary: 1,422, 1,881 and 1,450 KB.

### The regressions

These runs were not profiled or traced, so the causes below are hypotheses.

- **CPU.** The candidate has more all-to-all exchanges, and their number is the [suspected limit](roofline.md#cpu-and-memory).
  It also [paces](pacing.md) its writes on timers, and [wipes freed memory](library-review.md).
- **Later reads.** The baseline had read nearly both rounds' messages when the run ended, and the candidate less than one
  round's. It now answers polls [after the commit](round-latency.md) instead of from the deadline, so part of the shorter
  commit is work that moved. With 16 servers per core, their CPU alone takes 30 s of a 40 s round, against 23 s. These
  times do not predict a deployment with a machine per server.
- **Start-up.** The candidate needed a third warm-up round in two runs, and the baseline in none.
- **Run 2.** The median client moved 82 KB instead of 60. Over two rounds that is 43 KB more, close to the 39 KB of one
  [submission sent without the gateway](client-bytes.md#each-changes-own-gain). `addresses`, `results` and `poll_digits`
  were 41 to 46% above their medians, as if a late warm-up round had finished inside the measured interval.

### The earlier comparison

`86f8933776ebcefd027893d95599656445edadbb` was compared in the same way, on another machine of the same type. Figures are
the median of three runs, and their range.

| | baseline | `86f8933` | change |
|---|---|---|---|
| bytes, busiest server, MB | 21.39 (21.25 to 21.76) | 14.30 (14.26 to 14.35) | -33% |
| bytes per client, KB | 85.6 | 91.3 | **+7%** |
| CPU, median server, s | 1.44 (1.36 to 1.44) | 1.83 (1.83 to 1.93) | **+27%** |
| deadline to commit, longer round, s | 21.7 (21.6 to 22.8) | 34.8 (32.1 to 35.1) | **+60%** |
| peak RSS, MB | 77.3 (77.1 to 78.4) | 75.6 (72.6 to 78.9) | within the spread |

That version missed the targets for bytes, client bytes and CPU. Its clients paid for
[authenticated mailbox replies](reply-authentication.md). Its bytes and its longer rounds have since improved; its CPU has not.
