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

## Further reactions that kept the queues full

From 30 ms, the messages of a round no longer fit into it, and nothing committed or was read. Longer timeouts alone had not helped.
A model counted each server's frames by topic. A round needs about 320, and these reactions added more than that:

| reaction | frames per round | fix, while pulls are paused |
|---|---|---|
| A record that had queued for 1.5 s started a detour, which triples a connection's frames. | 120 to 360 | A detour needs two pulls without progress of the socket. |
| Only a new record on a detour caused the pull that ends it, and queued copies are never new. | Included above | A repeated record causes a pull at the next check, also without overload. |
| Consensus timed out, and resent its votes to every peer. | 230 to 270, instead of 54 | Its timeouts are 4 times as long, and resends 16 times. |
| Rows were requested again while their answers queued. | Not counted | The interval doubles. |
| Steps timed out, which added reserves, votes and retries. | Not counted | Their timeouts are 4 times as long, and up to 16 after failures. |

After a shuffle of over 2 rounds, the next one also waits if no polls of the last 6 rounds were answered. A first version always
waited. With declared uplinks of 5 Mbit/s and rounds of 2 s, it raised the slowest delivery from 7 rounds to 10, without any gain.

These are simulations of 10 servers with rounds of 10 s, from a sudden change on. The earlier code ran for 30 or 40 rounds.

| limit of each server | before | rounds of 60 with poll replies | commits |
|---|---|---|---|
| 30 ms per message, 2 clients | No reply or commit | 52 | 28 |
| 40 ms per message, 2 clients | No reply or commit | 48 | 16 |
| An undeclared 1.2 Mbit/s, 12 clients | Not run | 12 | 9 |
| An undeclared 0.8 Mbit/s, 12 clients | No reply or commit | 7 | 2 |

**Tests.** `polls_are_answered_on_overloaded_servers` was expected to fail, and passes unchanged.
`new_mail_is_read_after_a_sudden_overload_of_the_processors` and `new_mail_is_read_on_full_links_whose_rate_is_not_declared` cover delivery.

**Cost.** Under overload, a silent server or a Byzantine leader delays a step 4 to 16 times as long. A leader can hold a shuffle 2 to 8
times as long. The overload lasts 4 to 64 rounds after its evidence. A broken path gets its detour only after two pulls.

## What remains

Pulls resume after 4, 16 and then every 64 rounds. If the overload has lasted, they cost up to 4 rounds of polls before it is detected again.
At 60 ms, nothing is read. Polls alone then take most of a round. See also [links that are far too slow](h1-frames-after-a-stall.md#links-that-cannot-carry-one-rounds-replies).
