# The consensus library

## Problem

The ledger orders membership changes, seals and commits among up to 1,000 servers, of which 20% may be hostile. It
decides about two blocks per round and is otherwise idle. The library must:

- tolerate Byzantine validators, and change the validator set at any height;
- run over qpost's mesh and disk, with no threads, clock or randomness of its own, so that a seed repeats a simulation;
- let qpost choose the signed bytes, because clients verify precommits without the library.

## Options

The manifests and READMEs of the alternatives were read, and the sources of the first three searched for threads, clocks
and randomness. None of them was built or measured.

| library | finding |
|---|---|
| `commonware-consensus` 2026.10.0 (Simplex) | Depends on its own runtime, p2p and storage crates. Using it means a second runtime, or implementing their traits over ours. The strongest alternative. |
| `hotstuff_rs` 0.4.0 | HotStuff's messages are linear in n, which is attractive. But it spawns threads and reads the system clock. |
| `aleph-bft` 0.45.4 | Designed to operate continuously, while the ledger is mostly idle. Uses `futures-timer` and `thread_rng`. |
| `hbbft` 0.1.1 | Calls itself a work in progress. Needs threshold keys, so a key generation whenever the membership changes. |
| `openraft` 0.10.2 | Raft tolerates crashes only. One hostile leader could fork the ledger. |
| Malachite core 0.8.2 (Tendermint) | **Chosen.** A coroutine that yields effects and does no I/O, generic over votes, values and signatures. |

The price is Tendermint's two all-to-all steps: about 104 KB sent per server and block at 500 validators. Wall time in
the simulation is 99 ms per server and block, with encryption and the simulator, on a loaded machine.

## What the core leaves to its user

Malachite decides which vote to cast, and holds the locks. These parts of its behavior did not fit:

| Malachite 0.8.2 | here |
|---|---|
| Every validator broadcasts a certificate on entering a later round: 500 x 500 x 22 KB, or 5.5 GB, by calculation. | The effect is ignored. A server that lacks something exchanges bitmaps with one peer. |
| It queues messages of future heights before it verifies them, and verifies its own commit certificate again. | A pool verifies each signature once, under per-peer quotas. Malachite's signature type is `()`. |
| `process!` continues after a failed effect, a log append included. | No effect does I/O. The engine logs the inputs, fsyncs, and only then publishes. Replay must reproduce the logged votes, or the server abstains. |
| A proposal is valid or invalid. | An unendorsed proposal is withheld instead of marked invalid, which would also block the precommit after a polka. |
| `ProposalOnly` treats every value as valid. | Only valid proposals are fed. An invalid one expires the propose timeout. |
| Single votes more than 10 rounds ahead are dropped. | Votes of more than a third in a later round are fed as a round certificate. |
| Votes below the locked round are pruned. | The decision is read from the pool, which keeps them. |
| Every vote is logged at the info level. | Its `tracing` output is suppressed. |

With so much replaced, `core-driver` alone would have sufficed. `core-consensus` was kept because it is the documented
entry point and feeds a validator's own messages back. The version is pinned, because replay depends on its behavior.

## Proposal relays

Bytes that the busiest server sends for one block of 50 KB, in the simulation:

| validators | direct | through √n relays |
|---|---|---|
| 100 | 4,981 KB | 572 KB |
| 500 | 25 MB (calculated) | 1,256 KB |

A relay costs one more hop. The peers of a failed relay fetch the block half a vote timeout after they see votes for it.
Blocks whose copies total at most 256 KiB go directly.

## Checking the tests

2,275 random fault schedules pass. To see whether the tests can fail, four safeguards were removed in turn:

| removed | failing tests of 39 |
|---|---|
| The fsync after an append | 8 |
| Replay of the write-ahead log | 6 |
| The check for duplicate signers | 2 |
| Abstention after a lost disk | 1 |

Only a directed test covers abstention. In random schedules the witnesses of a lost vote may be unreachable, so servers
that lose their disks count as faulty there. Waiting for all peers would narrow that gap, but one dead server would then
block every restart.

The first draft reset the resend timer on every new connection. A peer that reconnects repeatedly could then have
postponed resends forever, so only the server's own votes reset it.
