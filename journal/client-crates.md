# The client's crates

A model made this split, and another model reviewed the boundary of the round loop.

## Problem

The client was one crate. Its `Context` held the store, the round loop's state and the worker, and every part imported it. The loop that
owns the sockets read each cell's recipient, and counted the worker's late rounds. Only comments kept those from shaping a request.

## Decisions

Only the chosen options were built.

| question | chosen | rejected |
|---|---|---|
| Who encrypts a body? | The worker. The loop gets a `Private` cell. | The builder, as before: it needs the recipient's key and the frame, and so the messaging crate. |
| What is a dummy's body? | An envelope for a random key, from a function pointer that takes only a generator. The builder computes one in every round. | Random elements: a bias of real bodies would then reveal their number. A dummy from the worker: a late worker needs a second kind. A closure: it could capture mail. |
| How does a slow device get more time? | The loop offers every slot twice, and the client's dispatcher picks one offer. | A flag in the loop: it depends on mail. |
| Who notices a stalled worker? | The dispatcher, a task that never blocks. It also bounds the queued replies. | The worker itself: it cannot report while it is stalled. |
| How is a cancelled cell withdrawn? | The client overwrites the slot with a dummy. | A list of withdrawn peers in the loop: it needs the recipient. |
| Where are a fetch's polls until its reply? | In the dispatcher. | In the worker: a failed commit reloads it, which would discard the next reply. |
| What does the lab compile twice? | `qpost-rounds` and `qpost-client`. | Hooks that are always compiled: they would ship. |

## Comparison with release 0.3.0

A client creates its generators in the same order as before. In `qpost-lab simulate --seeds 0..12`, 10 histories are identical byte for byte,
and that of seed 11 has the same events in another order. Seed 1 first reorders events of round 5, and its traffic counts differ from round 7 on.
The probable cause is that the dispatcher changes the order of tasks within one virtual instant, which was not confirmed. All 12 keep every promise.
