# Graded shares

A model did this work, and another reviewed it.

## Problem

Since the fix of [L19](bugs/l19-replicas.md), a gateway relayed the whole upload to 14 members, so that one honest member among eleven
could deliver it. `qpost plan` gave 3.15 MB per server and round for that, at 500 servers and 5,000 clients. When all 15 members
acknowledge, five are honest, and a fifth of the upload at each would do.

## Options

The figures are calculated uploads that a gateway relays.

| option | all members answer | price |
|---|---|---|
| Replicas | 14 | |
| Shares first, and replicas only if a commit omits the submission | 2 | Ten members lose a saved submission, so `saved` would mean less. |
| A second code of 6 symbols beside the shares: thirds, halves or all | 6.7 | Two codes |
| That code in place of the shares | 4.7 | Every rule about 7 of 15 pieces changes, and stored submissions need the old ones too. |
| Members exchange their shares after an omission, and rebuild replicas | 4 | 60 uploads for each omitted submission, so a leader that omits all causes 13 MB. |
| **Further shares of the existing code**: 2, 3, 4 or 7 sevenths | 4 | The lowest grade needs 14 acknowledgements. |

The first share of a graded share is the plain one. So pieces, refutations, reports of undeliverable submissions and the erasure of
keys are unchanged. A replica that 0.3.0 stored becomes a share of grade 7 when the database opens.

**The client chooses the grade**, since only it sees the acknowledgements. A member could tell the gateway one thing and the client
another. The client sends one digest for each member, as before, and a second only with a completion. One digest for each grade would
have cost it 720 bytes in every round.

**The completion goes straight to grade 7.** With a step to the grade that the first acknowledgements need, a member that answers only once
would cause the spare gateways, and 44 KB of the client's upload. The gateway sends only the missing shares, so a completion costs
what replicas did. The first design left it half of the timeout, after which spare gateways would have tripled the load on links that were already slow.
The review found that, and `members_that_alternate_between_prompt_and_silent_cause_completions_but_no_spare_gateway` tests it.

**Lateness alone raises no grade.** At first, any submission that was not saved in time was completed, and its spare gateways relayed grade 7.
Runs near the links' capacity had shown that late acknowledgements triple the relayed replicas. From grade 2, that would have been 42 uploads
in place of 4. Now a completion needs 11 acknowledgements, and spare gateways relay the current grade, which makes 12. Only if the round has no time
left for a completion do they relay grade 7.

## The search

Ten members can send wrong pieces, so a holder tries sets of members: 15 + 105 + 455 + 1,365. A budget like that of the plain pieces
would let bad clients delay an honest submission until it is overdue. At the 2.8 µs of an interpolation and a MAC, a failing search would take 5 ms.

But every set has at least 8 symbols for 7 unknowns. Divided differences test that surplus on a secret combination of the
codewords, and sets with a common prefix share the work. Each polynomial costs one MAC.

| `measure_failing_search`, fastest of 50 | µs |
|---|---|
| 15 random pieces of grade 7 | 210 |
| 14 or 15 pieces of an upload with wrong MACs | 129 |
| 3 random pieces | 12 |

So 10,000 junk submissions that are not overdue cost an attempt 2.1 s. Pieces crafted to lie on many polynomials were not measured.

## Result

One simulation of each, with 60 servers, 240 clients, 6 rounds, the reference links and 1% loss. The binaries also differ by changes of the
transport, which leave the payloads alone.

| KB per round | replicas | graded shares |
|---|---|---|
| Relayed by the mean server | 891 | 255 |
| All bytes of the busiest server | 6,759 | 6,082 |
| Relayed by the mean server, if a fifth is killed in round 1 | 1,132 | 444 |
| Median client | 63.62 | 63.63 |

At 500 servers and 5,000 clients, the plan falls by 2.2 MB.

## Price

- If all 15 members acknowledge, a submission survives the failure of 11 before it is forwarded, where replicas survived 14. The promise was and is 10.
- A submission that needs a completion is saved up to 0.05 rounds later.
- A client on a slow link has no time to ask for one, so its submissions cost as much as before.
- Byzantine members that alternate between answering and not can cause a completion in every other round.

## The rules in detail

This describes commit e3cc622f.

### 1. Submit

The client erasure-codes all parts among its committee, so that any 7 of the 15 members reconstruct them. Secrecy rests on the
link keys alone.

It sends the parts to one member, its gateway, and sends every member the digest of that member's share. The gateway computes and
distributes the shares. A member whose share matches the digest fsyncs it, and then acknowledges. **Eleven acknowledgements save
the submission.** After 0.1 rounds, the client itself sends the share to each member that has not answered, so a bad gateway costs
bytes but not the round. It reports the cell as saved once all members have answered, or else at the end of the round.

From t = 5, the honest members among those eleven can be fewer than 7. A member then stores a *graded share*: as many shares as its
*grade*, of which any 7 of any members suffice ([grades.rs](../crates/qpost-protocol/src/submission/grades.rs)). The submission is
saved once the acknowledgements of one grade or higher cover 7 shares without t of them, or without 10 from t = 10 on:

| grade | acknowledgements at t = 5 | from t = 10 | uploads that the gateway relays to 14 members |
|---|---|---|---|
| 2 | 11 | 14 | 4 |
| 3 | 11 | 13 | 6 |
| 4 | 11 | 12 | 8 |
| 7 | 11 | 11 | 14 |

The client chooses the lowest grade for the members that are connected, and acknowledged its previous submission in time. On a slow
link it chooses 7. If 11 members have acknowledged after 0.05 rounds, and that has not saved the submission, the gateway *completes* the
shares to grade 7. If fewer have acknowledged after 0.1 rounds, or a completion has not saved it within 0.1 rounds, the client sends
the upload to two more gateways instead of sending shares. They relay the current grade, and complete it likewise.

A member [refuses](../crates/qpost-server/src/entry/submit.rs) a submission for a wrong round or epoch, a second one for a
round, and a fourth uncommitted one. It also refuses while storage is full, or while it is catching up, leaving or unable to
write. The client queues an unsaved cell again, and moves to its next committee unless the cause was a backlog or full storage. A
resent cell gets a new envelope.

### 2. Forward

A submission's gateway sends each key holder its part, and every member lists the submissions that it has saved. A holder
considers a submission once 7 members of one committee list it. If it has no part with a valid MAC, it asks those members for
*pieces*: their code shares of its part. For older pending submissions, members send pieces unasked. They forward a client's
newest 6 in every round, and others in every eighth, which bounds the cost of junk.

The holder interpolates 7 pieces, and verifies the MAC. If that fails, it removes wrong pieces by decoding, and then searches the
subsets of 7. It always tries the 330 subsets of the first 11 pieces, and the other 6,105 while the attempt's budget of 131,072
lasts. It *refutes* a submission that fails although it has enough pieces to reconstruct an honest client's.

If a commit has omitted a submission, members send the pieces of their whole graded shares, until it is overdue. A holder considers
those, or a gateway's part, once 11 - t members list the submission, and at least one, unless its client is revoked or storage is full
([grades.rs](../crates/qpost-server/src/entry/grades.rs)). It tries the at most 1,940 sets of one to four members, without a
budget. Only a set whose surplus pieces agree costs an interpolation and a MAC.

A holder keeps each verified share in memory until the submission is final, up to 32 per client, so a committee cannot withdraw
it.
