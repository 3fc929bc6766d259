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

No size removes the cause. An unrelated change of the random draws could fail one of the tests.

## The causes

With 7 other seeds, the polls starved in 4, always at 40 ms per message. The other two tests passed with all 7. Traces of one server's frames showed:

- Under overload every timeout was 4 times as long, except the tick. A server reports to the leader at each tick with a new dealing.
- Batches ended with 2 to 5 of 10 servers lacking their shares. Those asked again, so a third pipeline ran most of the time, and polls took over a round.
- An overload ended on a timer. The pulls that detected it again added 180 to 350 frames to a round of 270.

## Changes

| change | rule |
|---|---|
| Tick | It is 4 times as long too. |
| Order | A *saturated* server, whose shuffles take over a round, runs a batch between two shuffles. |
| Early polls | It starts the polls at their deadline if the previous round has not committed. |
| Renewal | Records carry a timestamp of 4 bytes. An overload does not end while those show queues. |

These are the 5 checked rounds at 40 ms. Clients wait for 20 s after the deadline. The middle rows applied the order and the early polls in any overload.

| changes | failed seeds | unanswered rounds | mean attempt by seed, s | latest reply by seed, s |
|---|---|---|---|---|
| None | 4 of 7 | 10 of 35 | 8.3 to 12.8 | 14 to 19 |
| Order | 3 of 8 | 11 of 40 | 8.1 to 15.6 | 16 to 22 |
| Order, renewal | 4 of 8 | 10 of 40 | 7.5 to 12.6 | 14 to 20 |
| Tick | 1 of 8 | 2 of 40 | 7.4 to 10.8 | 14 to 21 |
| Tick, early polls, renewal | 1 of 8 | 2 of 40 | 7.2 to 11.3 | 11 to 19 |
| Tick, order, renewal | 0 of 8 | 0 of 40 | 6.8 to 8.2 | 14 to 17 |
| All | 0 of 8 | 1 of 40 | 7.3 to 10.3 | 8 to 16 |
| All, as built | 0 of 8 | 0 of 40 | 7.0 to 9.1 | 9 to 16 |

## What failed

- Timeouts of 8 or 16 times made the attempts longer: 8.4 to 9.9 s, against 7.3 to 7.9 s, in 3 seeds.
- In a mild overload, the order cost a commit and the early polls delayed one. `network_with_little_spare_time_recovers...` failed in 3 of 7 seeds.
- Extending an overload at every sign of queues moved its end, and the pulls that follow it, into the round that this test measures. It failed in 2 to 7 of 16
  seeds, and in none with a renewal only at the end. Those pulls still delay a commit by up to a tenth of a round on paths of 150 ms with rounds of 10 s.
