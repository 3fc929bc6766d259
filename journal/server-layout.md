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

## The rules in detail

This describes commit e3cc622f.

### Frame limits

`transport/limits.rs` derives each topic's largest frame from the parameters, the membership and the open epochs, for the
largest attempt. Larger frames are logged and discarded
unread, except for the reply to a request for blocks or a snapshot. A pipeline holds at most three times its limit for one sender, in
all its queues together. The [journal](memory-limits.md) has the reasons.

### Membership

The [ledger](../docs/protocol/ledger.md) page has the rules of admission, replacement and epochs.

| event | rule |
|---|---|
| Join | At the peak size, replaces an inactive member, or during a stall an unresponsive one. Refused if the operator would run more than t members. |
| Reachability | Before it joins, a server asks others to dial it, until 3 agree. A member repeats the test every 10 rounds. After two tests with 6 failures and no success, it leaves the mesh, provided that the active members still exceed the round quorum. |
| Threshold | At least 20% of the members. A join that raises it waits for [enough holders of the stored mail](../docs/protocol/ledger.md#the-threshold). Only the organizer lowers it. |
| Graceful leave | The server refuses submissions, stays until those that it saved have committed, and tells the ledger. It takes at most two rounds, and at most 80 s. |
| Silent departure | A member is inactive after 1 missed commit, and leaves the membership after 5, as far as the [floor](../docs/protocol/ledger.md#the-membership-floor) allows. |
| Return | The server asks any address that it knows. Members also dial it for one retention period, or, if a restart has left it out, without a limit. |

### Limits

The [threat model](../docs/threat-model.md#limits) has most limits. In addition, the dropbox can exceed its budget in these ways:

- While [k changes](../docs/protocol/dropbox.md#changes-of-k), it holds two codes. A network with too few servers left for its
  code uses a larger one, which the budget does not count.
- Every round adds a row, so refusing submissions cannot shrink the dropbox below one row per round, and the refusal ends there.
- A row is deleted 5 rounds after retention ends, so that polls in flight succeed. The budget does not count those rows.

### Tests

`tests/network` runs real servers and clients in the simulation. One test is ignored by default, since it takes
about 12 minutes. It runs 10 servers for 2,000 rounds with 50 rounds of retention. One server's peak sizes must grow by
at most 10% from the first half to the second.

```text
cargo test -p qpost-server --test network stay_flat -- --ignored --nocapture
```
