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
cryptography would save under half.

`--cfg fast_simulation` later cached signatures and key agreements, which left Curve25519 9 to 15%. One seed's trace was compared with and without it,
and is identical. With mimalloc, native instructions and a profile-guided release build, 4,300 seeds averaged 5.0 CPU-seconds under a load of 100 to 400.
So the aim is still missed. These changes were not measured apart, and the load varies a seed's time by a third. Huge pages saved about 3%.

## Seeds from 100,000 on

About 8,800 seeds ran, on three successive commits, and 11 failed. They ran with that build, and with all five rules. A trial of 400 other seeds had found H221 and the first case of H220.

| bug | seeds | cause | fix |
|---|---|---|---|
| H220 | 103175, and 2 of the trial | All servers of a client's epoch were revoked before they learned of the next. They agreed on an outdated status, so the client asked nobody else. | It searches for a later epoch after 4, 8, 16, ... such rounds. The first fix only asked for the current epoch, which a revoked server answered. |
| H221 | 1 of the trial | A founder had missed its start, and the new lineage forgot it after a retention period. | Founders stay among the servers that are dialed. |
| H222 | 101674, 102520, 103709 | A new epoch erased the record of lost disks. A waiting revocation then removed an essential mailbox holder right after the restart. | The record lasts until the next commit. |
| H222 | 105520, 105546, 108495 | The same, if half of the members are wiped, so that no block has recorded that. | The start records the founders that have a new incarnation. |
| H276 | 105165 | Five servers are destroyed, and the other five are wiped. Only one has the genesis, which it cannot prove to the others, so too few answer the survey. | [Members send the genesis](bugs/h276-wiped-server-without-a-certificate.md). |
| H276 | 107815 | The founders of a restart are destroyed, and one of the five others is wiped. Only four answer the survey. | Former members dial it too. |
| A limit | 100659, 101051 | A wiped founder and the ledger had forgotten each other's addresses. | The healing now includes the operator's `bootstrap` setting for exactly such a server. |

## Removing each rule

One temporary build had all changes, and an environment variable selected one. The seeds for the last four rows were preselected by their events.

| rule | removed | first failure |
|---|---|---|
| 1 | The fence's effect on a server | Seed 100024, `NoSplit` |
| 1 | The order of lineages | Seed 100008, `OneRestartSuffices` |
| 1 | The mesh's scope | None in 80 seeds, since a server that can connect also gets the fence. `mesh_excludes_a_founder_that_cannot_leave_the_lower_lineage` fails. |
| 1 | The rejection of pending submissions | Seed 200032, `NoSecondPublication`: 11 of 164 seeds. None of 50 had failed while the checker counted a second publication only if a founder had the first. It now excuses only two restarts whose signers each exclude a later block. |
| 2 | The servers' removal of replaced rows | Seed 100004, `NoStaleRow` |
| 2 | The same on clients | Seed 100001, `MailIsRead` |
| 1 | Dials of omitted servers | Seed 100961, `NoSplit` |
| 3 | Offers, proposals and the clients' copies | Seed 100656, `NoRevocationIsUndone` |
| 3 | Only the offers | None in 30 seeds. The stored events `revocation_in_revoked_majority` fail. |
| 5 | Every use of the names | Seed 100823, `NoStrandedClient` |

## The events and invariants

This describes commit e3cc622f.

### Overlapping restarts

```sh
qpost-lab simulate --seeds 0..100 --scenario overlapping-restarts --output-directory D   # D/SEED/events.jsonl and trace.txt
qpost-lab simulate --seeds 17 --scenario overlapping-restarts --minimize                 # the trace of the events that its violations need
qpost-lab simulate --seeds 17 --scenario overlapping-restarts --events events.jsonl      # edited events
```

Each seed draws 10 or 16 servers, and 2 to 4 phases. In each phase the organizer reaches one part of the servers, and mostly restarts it. The
other [events](../crates/qpost-lab/src/recovery/plan.rs) are wiped, destroyed and old disks, wrong clocks, old copies of the organizer's
directory, unused, late and interrupted orders, and revocations of servers, clients and the online key. Some seeds have a rendezvous name, and
five servers that join while a client is away. No server is Byzantine.

Then all faults end, and the name points to the remaining servers. A server without a ledger, whose address the network has forgotten after a short
retention period, gets a `bootstrap` setting. If no mail is delivered for 15 rounds, the organizer restarts the network once more. A *lineage* is the history that the
genesis or one restart begins.

| invariant | checked | violation |
|---|---|---|
| `NoNodeFails` | always | A task panics, or an unrevoked node exits. |
| `NoFork` | always | Two servers have different states at one height of one lineage. |
| `NoStaleRow` | always | The members' shares of a row are no codeword. |
| `NoSecondPublication` | always | A submission is published again, in its lineage or in one with a founder that had its first commit. |
| `NoUnsignedThreshold` | always | The threshold of a server or client falls, below that of every submitted order. |
| `NoClientReturns` | always | A client uses an epoch of a lower lineage again. |
| `LosslessRestart` | always | A running lineage that over two thirds of its base's members have signed lacks a row that one of them had there. |
| `MailIsOrdered` | always | A message is read twice, or before an earlier one. |
| `NoSplit` | 30 rounds after the faults | Two parts deliver mail. |
| `NoStrandedClient`, `NoStrandedServer` | the same | One part delivers mail, without some client or unrevoked server. |
| `OneRestartSuffices` | after the last restart | No part delivers mail, although 5 unrevoked servers remain and one has a ledger. |
| `MailIsRead` | 80 rounds after the recovery | A message is unread. |
| `NoRevocationIsUndone` | 30 rounds after that | A revocation that a surviving disk has held is not in effect. |
| `RevokedKeyRevokesNobody` | the same | An order that the online key signed after its revocation is permanent. |

To make a failed seed a test, copy its `events.jsonl` to `crates/qpost-lab/tests/restart_events`, and name it in `tests/overlapping_restarts.rs`.
