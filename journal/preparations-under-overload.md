# When an overloaded server asks for preparations

A model made these measurements, in the simulation.

## Problem

The inverse shuffle made a batch of preparations longer. On overloaded processors a batch now runs beside a shuffle, and
can make that round's polls too late: `polls_are_answered_on_overloaded_servers` failed.

## Options

An overloaded server asks for a batch once its pool is below some size. Each cell has the result with the test's own
seed, and then with that seed plus 10.

| size | `byzantine_leaders_of_overloaded_servers...` | `polls_are_answered_on_overloaded_servers` | `...while_messages_queue_for_the_processor` |
|---|---|---|---|
| 1 | 22 of 23 commits; pass | pass; pass | pass; pass |
| 2 | pass; pass | pass; 2 successive rounds unanswered | 22 of 23 commits; pass |
| 3 | pass; pass | 2 successive rounds unanswered; pass | pass; pass |
| 4, as without an overload | pass; not run | pass, but failed on an earlier commit; not run | pass; not run |

With size 1, a Byzantine leader failed one batch, and the pool ran out. A later shuffle then had to compute its own
preparation, took 21 s instead of 5, and cost a commit.

## Decision

The size stays 4, which has room for two failed batches and needs no special case.

No size removes the cause. All three tests run close to their limits, so an unrelated change of the random draws can fail
one. A margin needs fewer messages per preparation, or a lower priority for them than for shuffles and polls.
