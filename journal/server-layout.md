# The server's layout

## Problem

Preparations, rounds and polls each had a loop that waited for a due attempt, and handled exclusion and failures. The copies
had diverged. Cells and fetches had their own report and manifest types, and a refused manifest was a string without values.
Only the attempts had threads, so the remaining arithmetic ran on the one that serves all sockets and consensus.

## Decisions

| subject | options | choice |
|---|---|---|
| Attempts | Helper functions that three loops call, or one loop that calls a trait | One loop. It saved no code: together with the shared input types and 18 typed faults, the server grew by about 130 lines. |
| The end of an attempt | The driver runs the work and passes its result to a hook, or the pipeline runs it | The pipeline. A round outlives its stage by one timeout, a poll scans after its attempt, and the pool must know of a running preparation. |
| Fetches | A group per epoch like cells, or a single group | A single group, since all fetches of a round have the same dealers. |
| Replies and piece requests | A blocking task per message, one bounded channel, or a queue with a quota per sender | The quota. Tasks are unbounded, and one server could fill a channel. |
| Rate limits | `governor`, `gcra`, `async-speed-limit` | `async-speed-limit`. The other two refuse a cost above the burst, but a snapshot is charged after it is sent, and the newest rows are repaired on credit. |
| Backoff | `backon`'s retry combinator, or its iterator | The iterator. The limit depends on the failure, and repair stores the state in a range map. |

Both adapters are longer than the arithmetic that they replaced. Four counters of requests per round became one type.

## Changed behavior

- A server that retries a round first waits until it has caught up with the ledger, as it did for polls.
- An excluded server joins a preparation if its exclusion ends in time. It used to skip that round's.
- The lab's leaders that omit or replay inputs now alter the manifests of polls too.

## Not done

- The gain of the two further threads was not measured. The simulator runs all work on one thread.
- Consensus still verifies signatures on the I/O thread.
- The mesh's pacer and the pull intervals of an exchange keep their own arithmetic. Exclusions and handovers do too, because
  the ledger replays them.
