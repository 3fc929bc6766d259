# H14: Byzantine servers fail a round's polls, and slow attempts

**Found by** a model, in a run on 40 machines. Three mechanisms are reproduced in the simulation.

| mechanism | before | now | test in `endorsement` |
|---|---|---|---|
| After a late commit, one failed attempt left no time for a retry. | Nobody read in 4 of 4 rounds. | The first attempt is retried until 0.95 of the round, and all 4 are answered. | `polls_that_start_late_are_retried_after_a_failure` |
| Receivers withhold their checks whenever the margin for them has lapsed. | 6 failed attempts in 20 rounds | At most 2. Each repetition extends the margin 8-fold, up to 2,048 rounds. | `receivers_that_withhold_their_checks_fail_ever_fewer_polls` |
| A leader runs the attempt with exactly a quorum, and withholds its endorsement. | Nobody reads in that round. | **Open** | `polls_are_answered_although_one_leader_admits_only_a_quorum` and `polls_are_answered_although_their_leader_withholds_its_endorsement`, expected to fail |

The longer margin alone left 5 failures. About 7 of the 20 servers followed the others into the retry before their own timeout,
recorded no failure, and later led without a margin. They now record it.

**Cost.** A late retry can overlap the next shuffle, at a lower priority. After repeated failures, layers wait up to 3 s longer
for slow receivers, for up to 2,048 rounds.

## Still open

An endorser joins no retry, since replies under two transcripts would share their pads. One Byzantine server suffices: it failed the polls
of 3 of 27 rounds.

A model built an exchange before the endorsement, which failed. A server endorsed only after all but t of its connected servers had
confirmed the transcript, and servers that the manifest left out joined the retry. That defeated the test's leader, but not one that
left out two servers and sent its confirmation to only three. Those three endorsed, too few remained for a retry, and the same 3 rounds
failed. That leader is harmless without the exchange. Any threshold allows such a split, so the servers would need a consensus in each round.

The alternative is a pad for each attempt, which was not built. The client would upload their syndromes for every attempt, and accept a second
reply. A retry would also have to follow the gateways' reports, since a leader can name too few receivers, and a fifth can endorse and then
withhold its replies. A Byzantine leader of the retry could still fail it.

Unconvicted servers can still force robust attempts, since nobody can prove whether a sender omitted a message or its receiver denies it.
A bad client, or a Byzantine leader in its own round, can still force a correction.

## A server with wrong shares forced a correction in every round

A wrong share may be the client's fault, so nobody is accused for it. But no server needs to deal. A leader now leaves up to t servers whose
shares were corrected within 2,048 rounds out of the first dealers, as long as a quorum and t spares remain. They still hold, receive and reply.

`server_with_wrong_input_shares_stops_causing_corrections` failed before the fix. A first version kept only t / 4 spares. Bad clients then framed
honest servers, and two crashes aborted the polls. With t spares, a leader avoids at most 67 of 500 servers in a shuffle, 50 in polls, and fewer
while others are down. More can still force corrections. A retry uses all dealers, and a restart forgets the list.
