# The baseline

The tag `baseline` is commit `bbc9ce59eaceda8586986168d4e6f9f11d6c76c7`, the first that does the whole job and passes the
fault simulation. It lacks cheater location, index pages, authenticated mailboxes and the ratchet. Later versions are
measured against it, as in [against-baseline.md](against-baseline.md).

## Method

Release build, typical load, a nearly empty dropbox, no faults, one run each, over loopback. Both histories kept every promise.

```sh
qpost-lab workload --servers 60 --clients 300 --rounds 20 --seed 1 --output W      # 8 cores, --round-seconds 10
qpost-lab workload --servers 500 --clients 5000 --rounds 4 --seed 1 --output W     # 32 cores, --round-seconds 60
qpost-lab run --workload W --dir D --round-seconds S --history H --report R
```

## Report

| figure | 60 / 300 | 500 / 5,000 |
|---|---|---|
| `privacy_threshold` | 12 | 100 |
| messages read, of queued | 271 of 271 | 983 of 983 |
| rounds committed, aborted | 20, 0 | 4, 0 |
| server MB per round: median, max | 7.13, 7.14 | 20.74, 20.88 |
| client KB per round: median, max | 66.6, 66.6 | 84.0, 110.2 |
| server CPU seconds per round: median, max | 0.14, 0.15 | 1.62, 1.80 |
| server peak RSS, MB | 40 | 79 |
| `round_seconds`: p50, p99, max | 0.848, 1, 1 | 23.4, 27.2, 27.2 |
| `saved_to_delivered_rounds`: p50, p99, max | 1, 1, 1 | 1, 1, 1 |
| `queued_to_read_rounds`: p50, p99, max | 2, 11, 20 | 2, 4, 6 |

## Bytes by step

Mean KB of payload that a server sends per round. The other steps are below 10 KB each.

| step | 60 / 300 | 500 / 5,000 |
|---|---|---|
| `poll_replies` | 2,443 | 7,013 |
| `first_stage` | 872 | 2,030 |
| `second_stage` | 876 | 1,978 |
| `poll_digits` | 634 | 1,763 |
| `forward` | 173 | 1,074 |
| `input` | 442 | 1,040 |
| `addresses` | 379 | 944 |
| `mailboxes` | 366 | 820 |
| `powers` | 65 | 623 |
| `poll return` | 188 | 481 |
| `kept_cells` | 228 | 326 |
| `poll forward` | 51 | 303 |
| `power_sums` | 18 | 300 |
| `ledger` | 29 | 249 |
| `permutations` | 29 | 248 |
| `mailbox return` | 67 | 219 |
| `keep_bits` | 10 | 154 |
| `degree_check` | 8 | 70 |
| `syndrome_check` | 8 | 60 |
| `tags` | 3 | 29 |
| `validation` | 4 | 19 |
| `count` | 3 | 19 |

## Runs that failed

- A first run at 500 servers, on a slightly earlier build, shared its disk with compilers. Its fsyncs stalled for minutes, and
  commits took up to 154 s. When the drain limit of 8 rounds ended it, 1 of 726 messages was delivered but unread.
- A run of 10 rounds shared the processor with other work, fell behind to 118 s per commit, and was stopped with 2,271 of
  2,319 messages read. The network needs about 800 CPU-seconds per round, so it needs most of a 32-core machine.
- With churn sped up to 3.7% per round at 20 servers, the baseline stalls for good, because joins take 30 s. See
  [membership.md](membership.md).
