# H85: the pause for starving polls outlasts the overload

**Found by** a model, on real processes, in 2 of about 16 recoveries. The idle network committed nothing for 4 to 5 rounds after the load had ended,
and one text took 5.3 rounds to be delivered. A simulation showed a wait of over 4 rounds in 2 of 16 recoveries.

**Cause.** A long shuffle that ends while [polls starve](h15-overloaded-servers.md) pauses its pipeline for at least 4 rounds. If it ended because the
load did, nothing shortened that pause.

**Fix.** The pause ends once the server has answered the polls of two consecutive rounds within 0.75 rounds of their deadline. One round would
not do: its replies may still be queued, and the shuffle has the higher priority. The pause after a shuffle that the declared links make long is
unchanged, since they slow the next one too.

**Test.** `rounds_commit_without_a_pause_after_an_overload_has_ended` covers 48 recoveries. Without the fix, it fails with a wait of 4.1 rounds.

**Cost.** None was measurable under a lasting overload. These are means of 6 seeds, with 10 simulated servers and 80 rounds.

| limit of each server | poll replies before | after | commits before | after |
|---|---|---|---|---|
| An undeclared 1.2 Mbit/s, 12 clients | 227 | 240 | 14.0 | 14.0 |
| 40 ms per message, 2 clients | 194 | 194 | 22.0 | 22.0 |

Without a commit, polls start at 0.5. A network whose polls take over a quarter of a round even without load keeps the whole pause.
