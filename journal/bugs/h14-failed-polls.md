# H14: Byzantine servers fail a round's polls, and slow attempts

**Found by** a model, in a run on 40 machines. Three mechanisms are reproduced in the simulation.

| mechanism | before | now | test in `endorsement` |
|---|---|---|---|
| After a late commit, one failed attempt left no time for a retry. | Nobody read in 4 of 4 rounds. | The first attempt is retried until 0.95 of the round, and all 4 are answered. | `polls_that_start_late_are_retried_after_a_failure` |
| Receivers withhold their checks whenever the margin for them has lapsed. | 6 failed attempts in 20 rounds | At most 2. Each repetition extends the margin 8-fold, up to 2,048 rounds. | `receivers_that_withhold_their_checks_fail_ever_fewer_polls` |
| A leader runs the attempt with exactly a quorum, and withholds its endorsement. | Nobody reads in that round. | A second attempt answers. | `polls_are_answered_although_one_leader_admits_only_a_quorum` and `polls_are_answered_although_their_leader_withholds_its_endorsement` |

The longer margin alone left 5 failures. About 7 of the 20 servers followed the others into the retry before their own timeout,
recorded no failure, and later led without a margin. They now record it.

**Cost.** A late retry can overlap the next shuffle, at a lower priority. After repeated failures, layers wait up to 3 s longer
for slow receivers, for up to 2,048 rounds.

## An exchange before the endorsement failed

An endorser joined no retry, since replies under two transcripts would have shared their pads. One Byzantine server sufficed: it failed the polls
of 3 of 27 rounds.

A model built an exchange before the endorsement, which failed. A server endorsed only after all but t of its connected servers had
confirmed the transcript, and servers that the manifest left out joined the retry. That defeated the test's leader, but not one that
left out two servers and sent its confirmation to only three. Those three endorsed, too few remained for a retry, and the same 3 rounds
failed. That leader is harmless without the exchange. Any threshold allows such a split, so the servers would need a consensus in each round.

## A second set of pads

With pads for two attempts, the servers need not agree on whether the first has failed. If one honest server sees both quorums plus a margin, the
honest endorsers suffice. If none does, all start the second attempt. Models designed, built and reviewed this.

| question | rejected | why | built |
|---|---|---|---|
| Which endorsements suffice? | q + t / 4 | At 10 servers that is 5, but nobody replies below 7 endorsements. | A margin of at least 1 on both quorums. Unit tests cover 5 to 1,000 servers. |
| Do servers without old rows count? | As missing | With 100 of 500 down and 40 incomplete, every round would run twice. | They state that they lack data, and only servers that another leader could add justify a retry. |
| Which set does an attempt use? | The first in attempt 0, and otherwise the second | After a crash in attempt 0, one leader could use up the only set left. | The leader names the least used one. |
| When do omitted servers retry? | After a timeout of the whole attempt | Over t late servers would abort a slow but healthy attempt. | Soon, and participants ignore them. |
| When is a slow attempt abandoned? | After 0.25 rounds | Under load, every round would run twice. | At 0.85, and only after a prompt round. Three slow rounds cause one retry. |
| Who leads the retry? | A fresh order, or the reversed one | With the reversed one, the two adjacent colluders of a test led both attempts in 1 of 27 rounds. | |
| | The server half the membership away | A reviewing model noticed that a coalition would choose such pairs. | A distance from t to n - t, drawn from the coin |

The test with an accomplice passes in every round because its two servers are adjacent. Two others of 10 lead both attempts in 1 round of 35.

**Privacy.** The difference of two replies under one pad has a double root at a dummy's lane. In the control with shared pads, that attack finds
exactly the one real poll of a run. With separate pads, its verdicts are the same with and without mail.

**Cost without faults.** `qpost-lab simulate --seeds 1 --clients 100 --faults` gives these bytes per round. The second network has 60 s rounds, 100 ms
round trips, 1% loss and 20 Mbit/s, or 5 for a tenth of the servers. With 500 servers, the syndromes add 1.6 KB to a fetch, which has 14,494 bytes.

| servers | median server, before | after | client, before | after |
|---|---|---|---|---|
| 30, for 8 rounds | 4,225,872 | 4,226,411 | 60,266 | 60,386 |
| 60, for 6 rounds | 2,102,085 | 2,093,258 | 59,878 | 60,082 |

**Overload.** Two of 10 servers failed the attempts that they led, at 6 to 16 ms of processing per message. Up to 10 ms, second attempts answered
9 of the 11 affected rounds, and cost no commit and no other round's polls. From 12 ms, the first attempt ended after 0.95, so the 3 or 4 affected rounds of 21 stayed unanswered. At 14 ms,
one further round and one commit were lost. A later retry would delay the next round's polls, so it was not built.

Unconvicted servers can still force robust attempts, since nobody can prove whether a sender omitted a message or its receiver denies it.
A bad client, or a Byzantine leader in its own round, can still force a correction.

## A server with wrong shares forced a correction in every round

A wrong share may be the client's fault, so nobody is accused for it. But no server needs to deal. A leader now leaves up to t servers whose
shares were corrected within 2,048 rounds out of the first dealers, as long as a quorum and t spares remain. They still hold, receive and reply.

`server_with_wrong_input_shares_stops_causing_corrections` failed before the fix. A first version kept only t / 4 spares. Bad clients then framed
honest servers, and two crashes aborted the polls. With t spares, a leader avoids at most 67 of 500 servers in a shuffle, 50 in polls, and fewer
while others are down. More can still force corrections. A retry uses all dealers, and a restart forgets the list.
