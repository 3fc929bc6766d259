# H15: polls starve on overloaded servers

**Found by** a model, once, with 60 servers and 2,000 clients on 12 cores. The simulation reproduces it on 10 servers with rounds of 10 s,
by raising the processor time of each message.

## Cause

A server pulls a late message through two relays, which assumes a lost packet. If the message is only queued, the pull adds four messages,
copies and detours to the same queues, and more messages become late. The guard against that measured only the link's bytes.

## Fix

A copy that arrives after its original shows that nothing was lost. If that happens for over a third of the peers within a round, and
few copies are new, the mesh pauses the pulls of attempts for 4 rounds, and for up to 64 if it recurs.

| ms per message, 8 rounds each | 12 | 13 | 14 | 17 | 20 | 30 | 40 |
|---|---|---|---|---|---|---|---|
| Commits before | 4 | 0 | 5 | 8 | 7 | 0 | 1 |
| Commits after | 8 | 8 | 8 | 8 | 8 | 3 | 0 |
| Rounds of 5 without a poll reply, before | 3 | 0 | 0 | 0 | 0 | 2 | 5 |
| The same, after | 0 | 0 | 0 | 0 | 0 | 2 | 5 |

Before the fix, the observed server took almost no part in the commits from 17 ms on.

**Test.** `rounds_commit_and_polls_are_answered_while_messages_queue_for_the_processor` had 5 commits in 27 rounds without
the pause. The test of a network with little spare time got longer delays, since its commits had become twice as fast. With
less bandwidth instead, the commit times of single rounds varied by more than that test allows.

**Cost.** During a pause, a lost packet waits for TCP, and a broken path gets its detour only after half the idle timeout.

## Still open

From 30 ms, the messages of a round no longer fit into it. `polls_are_answered_on_overloaded_servers` is expected to fail. Tripling the timeouts
of a session during a pause did not help. With no pulls at all and tripled timeouts, 2 of 5 rounds still had no reply at 40 ms. Skipping
shuffles in favor of polls was not tried.
