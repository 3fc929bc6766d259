# A random scenario of overlapping restarts

## Problem

A third of the known issues of 0.3.0 came from restarts, and models found each combination separately on processes. The lab drew at most one
restart per run, and checked only the clients' history afterwards. A model wrote this scenario, and classified its failures by reading their traces.

## Options

| option | finding |
|---|---|
| More events in the workload format | Its checker assumes one ledger, and cannot see two parts that both deliver. Not built. |
| Independent draws of single events | Each known bug needs 5 to 8 events in order, and a run of the real code costs seconds. Not built. |
| Phases that alternate between fixed parts, with a random subset of the fault kinds per seed | Chosen. |

The first generator repeated revocations, which hid the loss of the first. Its clients also returned with the healing, and carried the revocation
between the parts, so its only candidate for S163 in 10,000 seeds passed. A client is now revoked once, and the servers can merge without clients.
H149 appeared only once some networks had a threshold at which the majority commits no round.

Two first checks were wrong. A part that commits rounds but refuses clients counted as a split. A network that delivered for two rounds after the
healing, and then lost its certificate, did not get its last restart.

## Results for 0.3.0

Of seeds 0 to 42, 5 fail. The rarer bugs were searched by selecting those of seeds 0 to 9,999 whose last two phases have the necessary events, so their
rates are lower bounds.

| bug | invariant | seeds | rate |
|---|---|---|---|
| L60 | `NoSplit`, `NoFork` | 11, 26 | 2 of 43 |
| H149 | `NoStrandedClient` | 25, 3312, 3878, 4151, 5471, 6027, 9857 | 1 of 43, and 6 of the 20 selected |
| The same, but the majority resumes without a second restart | `NoStrandedClient` | 2174, 2555, 4995, 5540, 8470, 9899 | 6 of those 20 |
| L156 | `NoSplit` | 336, 944, 1331 | All 3 that ran of the 14 selected |
| S163 | `NoRevocationIsUndone` | 8585 | 1 of the 4 selected; L156 hid it in 2 |
| H182, new | `OneRestartSuffices` | 16, 18 | 2 of 43 |

The reduced events of the first four bugs are in `crates/qpost-lab/tests/restart_events`. Each failed under all of 6 seeds for keys and latencies.

In H182, five of 16 servers are restarted, and both parts run for over a retention period, the larger one for longer. Once nine of its servers have
joined, every attempt times out while waiting for enough holders, also for 15 rounds after another restart. The cause is unknown.

## Cost

A seed took 7.3 CPU-seconds in a release build (64 seeds of the first generator), and about 10 with the present one (43 seeds), on a busy 32-core machine.
The aim was 1 to 2. The profile is flat: Curve25519 has 30%, tokio 13%, the allocator 9%, copying and zeroing 7%, and field arithmetic 5%. Even free
cryptography would save under half, so nothing was optimized.
