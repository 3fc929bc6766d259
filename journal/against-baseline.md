# Against the first version: half the bytes, a third more CPU, later reads

## Problem

The first complete version sent 21 MB per server and round at 500 servers, against a target of 14 MB. The changes since
then were measured one at a time, mostly on smaller networks and a shared machine. This entry measures their sum, with
the cost of every feature added meanwhile.

## Method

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

## Runs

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

## Bytes by step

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

## The regressions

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

## The earlier comparison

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
