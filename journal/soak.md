# An hour of short rounds

No test ran long enough to show a slow leak. The `soak` scenario had a trend, but no verdict and no figures of clients.

## The verdict

It compares the last third of a run with the middle one, since caches and the dropbox fill in the first. It checks the largest server as well
as the median, because churn keeps the median server young.

The first design took every figure's median over a third. But the dropbox expires by whole segments, and oscillated between 10 and 24 MB with a
period of 170 rounds, so its median depends on the phase. The disk is therefore compared by its peaks.

The margin of 20% misses a leak below about 20 KB per server and round.

## Runs

### One hour with packet loss

`90bfb88` on six machines, with 10 ms round trips and 1% loss: 15 servers under churn, 30 clients, and 900 rounds of 4 s. All rounds committed, all 1,346
messages were read, and every promise held.

| figure | rounds 300 to 359 | rounds 840 to 899 |
|---|---|---|
| Resident set of the median server, MB | 35.8 | 36.2 |
| Its descriptors | 66 | 65 |
| Its ledger, KB | 106 | 106 |
| Largest disk at the nearest earlier peak, MB | 24.6 | 24.6 |
| Deadline to commit, median, s | 0.82 | 0.95 |
| Resident set of a client process, MB | 32.6 | 34.5 |

The client processes again grew slowly. The clients' disk figure stayed at 86 KB.

The other runs used loopback without loss, on 32 AMD EPYC cores that builds kept at load averages of 20 to 400.

### One hour on loopback

`b5c3e89`, dev profile: 15 servers, 30 clients, 900 rounds of 4 s, and a retention of 100 rounds. 45 servers were killed and replaced, and three
founders stalled for 0.2 s in every 3. All rounds committed, all 1,505 messages were read, and every promise held. It preceded the `soak` command,
and used `workload --scenario soak --churn-per-hour 0.2` and `run`.

| figure: median server, and largest | first third | middle | last |
|---|---|---|---|
| Resident set, MB | 33.1, 35.7 | 33.3, 36.1 | 33.2, 35.7 |
| Descriptors | 67, 72 | 67, 70 | 67, 70 |
| Ledger, KB | 106, 147 | 106, 147 | 111, 152 |
| Disk at its peak, MB | 18.2, 24.6 | 19.4, 24.8 | 20.2, 25.2 |
| Deadline to commit, s: median round, and slowest | 0.26, 0.62 | 0.29, 0.72 | 0.12, 0.52 |

Three things grew:

- The chain of signer sets, to 136 KB. Absent clients need it.
- The stores of clients with mail, to 0.8 and 0.9 MB in the two that were sampled.
- The heap of a process with 15 such clients, from 14 MB after six minutes to 17 and 19 MB. The cause was not isolated.

### Without mail or churn

To separate that last growth from time, a localnet ran 2,000 rounds of 0.3 s. A client's heap stayed at 2.1 MB and its store at 64 KB. A server's
heap stayed at 12.0 MB from round 600.

### Rounds of 1 s: a failure

`qpost-lab soak --rounds 600 --round-seconds 1` found all 16 figures flat, and all 909 messages were read. **It failed** with 7 late reads and 20
rounds in which a client sent nothing. All were within the first 66 rounds, while up to eight other test networks ran beside it, and the median commit of the first 40
took 2.5 s. No round after round 60 aborted. The run was not repeated. Rounds that short need an idle machine.

## The criterion

This describes commit e3cc622f.

### The soak

```sh
qpost-lab soak --dir D --round-seconds 4   # 15 servers, 30 clients and 900 rounds: one hour
```

It checks the promises, and fails if a resource is over 20% higher in the last third of the run than in the middle one. The round
time may rise by another tenth of a round. The journal has results.
