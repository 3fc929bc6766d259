# H14: Byzantine servers fail a round's polls, and slow attempts

**Found by** a model, in a run on 40 machines. Three mechanisms are reproduced in the simulation.

| mechanism | before | now | test in `endorsement` |
|---|---|---|---|
| After a late commit, one failed attempt left no time for a retry. | Nobody read in 4 of 4 rounds. | The first attempt is retried until 0.95 of the round, and all 4 are answered. | `polls_that_start_late_are_retried_after_a_failure` |
| Receivers withhold their checks whenever the margin for them has lapsed. | 6 failed attempts in 20 rounds | At most 2. Each repetition extends the margin 8-fold, up to 2,048 rounds. | `receivers_that_withhold_their_checks_fail_ever_fewer_polls` |
| A leader runs the attempt with exactly a quorum, and withholds its endorsement. | Nobody reads in that round. | **Open** | `polls_are_answered_although_their_leader_withholds_its_endorsement`, expected to fail |

The longer margin alone left 5 failures. About 7 of the 20 servers followed the others into the retry before their own timeout,
recorded no failure, and later led without a margin. They now record it.

**Cost.** A late retry can overlap the next shuffle, at a lower priority. After repeated failures, layers wait up to 3 s longer
for slow receivers, for up to 2,048 rounds.

## Still open

An endorser joins no retry, since replies under two transcripts would share their pads. Two fixes were considered on paper, and
neither was built:

- An exchange before the endorsement, which needs t servers more than the quorum. That is 401 of 500, so it fails with a fifth down.
- Pads for each attempt. The client would upload their syndromes for every attempt. This is the one to try.

Unconvicted servers and bad clients can still force corrections and robust attempts in every round. Nobody can prove whether a
sender omitted a message or its receiver denies it, nor whether a wrong share is the client's or the dealer's.
`server_with_wrong_input_shares_stops_causing_corrections` is expected to fail.
