# W1072 to W1074: needless resends, and a false count of missing messages

**Found by** models, with simulations of release 0.5.0.

## W1072: a delivered message was resent after its sender's absence (fixed)

**How it showed.** A sender left after its cell was saved, and returned after 60 replacements among 30 servers. `simulate --seeds 3200294` shows the same after
two rounds, between whose epochs five of eight key holders remain. The recipient dropped the duplicate.

**Cause.** The fix of [H232](H232-stranded-mail-read-late.md) resends every unconfirmed cell as soon as an epoch lacks an input quorum of the previous one's key holders.
It assumed that a cell is unconfirmed only for a round or two, and that "previous" means adjacent. Neither holds for a running client that was suspended or disconnected.

| option | result |
|---|---|
| Always wait for the confirmation | Not built. It undoes H232, whose texts are then read after 7 rounds. |
| Resend only young cells | Not built. The cell of seed 3200294 is four rounds old, and one that a long stall strands can be much older. |
| **Resend early only if the client has witnessed the change** | It has used every round since the cell, and gets the directly following epoch within two rounds of its start. |

**Tests.** `message_that_is_delivered_while_its_sender_is_absent_is_not_resent_after_a_change_of_turn`, and the saved seed 3200294.

**Remainder.** A client that is disconnected without a pause, and reconnects within two rounds of a change of turn, still sends one duplicate.

## W1073: a saved message is resent to a restored recipient (a fault of the checker, fixed)

`simulate --seeds 3201554` on release 0.5.0 breaks `exactly_once`. Its recipient is restored in round 11. In round 15 the sender queues both of its unconfirmed messages to that
recipient again, one of which is saved and not yet delivered. That is what a session request does, and the restored client may need it. The checker exempts pairs with a restored
client from its rule for delivered messages, but not from that for saved ones. Another model replayed the workload with and without that restore, and only the run with it resent either message.

**Fix.** Each earlier restore of the recipient excuses one resend of a saved message (`earlier_restore_of_the_recipient_excuses_one_resend_of_a_saved_message`).

## W1074: a deleted text is reported as missing (open)

In seed 2000161 of the messages' model with moves, one cell has the end of text 10, and text 11 with a header that names it. That cell is delivered without being saved. The user deletes
text 10, so text 11 gets a new header. Later cells raise the floor past text 10 before the new header arrives. The recipient shows text 11 with the old one, and reports one missing message.

| option | why it is not built |
|---|---|
| The recipient infers the retraction from the successor's sequence number | A restored sender repeats sequence numbers, so it could hide a real loss. A floor in a cell without a text has no number. |
| The floor stays at a cancelled message until a header that lists it is delivered | The floor also erases stored frames, which would then be kept longer. |

## W442: `saved` can still become `resending`

The reported run was not recorded. By reading, a confirmation reports an overdue, a rejected and a voided cell alike, and only a stranded one stays `saved`. After the other
outcomes the servers may really lack the cell, so `saved` would tell its user that it is safe to leave. A fix needs a confirmation that states whether an input quorum still holds the cell.

## A lead

`simulate --scenario clock-steps --seeds 3200294` on release 0.5.0 breaks `uniform_traffic`: client 0 has no traffic entry in round 14. Its clock steps back in that round,
and it stops at the round's end. Perhaps only the report is missing. That is not examined.
