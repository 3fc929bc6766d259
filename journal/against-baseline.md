# Against the first version: a third fewer bytes, more CPU, longer rounds

## Problem

The first complete version sent 21 MB per server and round at 500 servers, against a target of 14 MB. The changes since
then were measured one at a time, mostly on smaller networks and a shared machine. This entry measures their sum, with
the cost of every feature added meanwhile.

## Method

- `baseline` is `bbc9ce59eaceda8586986168d4e6f9f11d6c76c7`. The candidate is `86f8933776ebcefd027893d95599656445edadbb`.
- Both are release builds. They ran alternately, three times each, on one otherwise idle virtual machine (32 AMD EPYC
  cores, 126 GiB), over loopback. No run was discarded.
- 500 servers, 5,000 clients, all online, typical load (497 messages), threshold 100.
- Rounds last 40 s. Each run has 2 warm-up rounds and 2 measured rounds.
- There is no churn and the dropbox is nearly empty, so the figures include no repair and no scan of a full window. The
  targets assume both.

```sh
cargo build --release -p qpost-lab
lab=target/release/qpost-lab
$lab workload --servers 500 --clients 5000 --rounds 2 --seed 3 --absent-fraction 0 --output W
$lab run --workload W --dir D --round-seconds 40 --max-drain-rounds 0 --history H --report R
```

Without a drain, the last messages are unread when the run ends. The checker therefore reports `no_loss` in all six runs,
and these runs say nothing about delivery. It reported no other violation.

## Runs

Bytes and CPU are per round. A server's bytes are those sent or received, whichever is larger; a client's are the sum.
A pair is the median and the maximum over servers. The last column has the two rounds, shorter first.

| run | build | committed | server MB | client KB, max | server CPU s | peak RSS MB | deadline to commit, s |
|---|---|---|---|---|---|---|---|
| 1 | baseline | 2 of 2 | 21.35, 21.76 | 85.6 | 1.44, 1.77 | 77.3 | 21.5, 21.6 |
| 2 | candidate | 2 of 2 | 13.76, 14.26 | 91.3 | 1.93, 2.26 | 75.6 | 33.4, 35.1 |
| 3 | baseline | 2 of 2 | 20.95, 21.39 | 85.6 | 1.44, 1.80 | 78.4 | 21.7, 22.8 |
| 4 | candidate | 2 of 2 | 13.76, 14.35 | 91.3 | 1.83, 2.18 | 78.9 | 31.3, 34.8 |
| 5 | baseline | 2 of 2 | 21.00, 21.25 | 85.6 | 1.36, 1.67 | 77.1 | 19.9, 21.7 |
| 6 | candidate | 2 of 2 | 13.81, 14.30 | 91.3 | 1.83, 2.11 | 72.6 | 31.9, 32.1 |

In runs 3 and 4, servers reported 21 and 38 times that they left an attempt because their nonce reached the leader after
the coin was drawn. The rounds committed anyway.

| median of three runs | baseline | candidate | change | target |
|---|---|---|---|---|
| bytes, busiest server | 21.39 MB | 14.30 MB | -33% | 14 MB: missed |
| bytes, median server | 21.00 MB | 13.76 MB | -34% | |
| bytes per client | 85.6 KB | 91.3 KB | **+7%** | 64 KB: missed |
| CPU, median server | 1.44 s | 1.83 s | **+27%** | 1.5 s: missed |
| CPU, busiest server | 1.77 s | 2.18 s | **+23%** | |
| CPU of the whole run, clients included | 4,710 s | 5,544 s | **+18%** | |
| deadline to commit, longer round | 21.7 s | 34.8 s | **+60%** | |
| peak RSS | 77.3 MB | 75.6 MB | within the spread | 400 MB: met, with this dropbox |

Except for RSS, the ranges of the two builds do not overlap.

## Bytes by step

Mean KB of payload that a server sends per round, as the median of three runs. Other steps are below 100 KB in both builds.

| step | baseline | candidate |
|---|---|---|
| `poll_replies` | 7,184 | 3,956 |
| `first_stage` | 2,030 | 1,453 |
| `second_stage` | 1,998 | 372 |
| `poll_digits` | 1,806 | 962 |
| `forward` | 1,102 | 1,102 |
| `input` | 1,057 | 596 |
| `addresses` | 924 | 368 |
| `mailboxes` | 820 | 600 |
| `powers` | 633 | 606 |
| `poll return` | 493 | 493 |
| `poll forward` | 311 | 311 |
| `mailbox return` | 310 | 387 |
| `power_sums` | 303 | 303 |
| `kept_cells` | 263 | 167 |
| `ledger` | 257 | 263 |
| `permutations` | 251 | 107 |
| `keep_bits` | 155 | 16 |
| `witnesses` | absent | 312 |

[sliced-reshares.md](sliced-reshares.md) describes the savings. Poll replies remain the largest step, at 29% of the bytes.

## The regressions

The candidate was not profiled, so the causes below are hypotheses.

- **Round time.** 500 servers share 32 cores, so their CPU alone takes 23 s per round in the baseline and 29 s in the
  candidate. The candidate also [paces](pacing.md) its writes, even on loopback. The default for 40 s rounds is 90% of
  30 Mbit/s, at which 14 MB takes 4 s. These times do not predict a deployment with a machine per server.
- **CPU.** The pacer releases records on timers, which may cost more wake-ups and context switches. The `witnesses` and
  `selection` steps add messages, and the number of messages is the [suspected cost](allocator.md). The first experiment
  to run is the candidate with a very high `--upload-mbit-per-second`.
- **Client bytes.** Mailbox replies are now [authenticated](reply-authentication.md), and `mailbox return` grew by a quarter.
