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
