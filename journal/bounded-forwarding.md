# Relays and pieces after a failure

A model did this work.

## Problem

After the [loss of 30%](where-time-goes.md#after-the-loss-of-30), slow servers' links carried work that delivered nothing.

- Each client submits in every round, and a member refuses a fourth uncommitted submission. It did so only once the gateway had relayed its share. With one silent member, the client then added two spare gateways.
- Once a commit had omitted a submission, every member sent every key holder its [graded](graded-shares.md) pieces. At grade 7 that is 15 times the holder's part, and it was 9 MB per slow server in that run.
  Most holders already had the share, and the others lacked it because their links were full.

## Changes

**Refusals come first.** The gateway tests the backlog and the storage before it relays, and a member tests them when the client's digest arrives. A client adds no gateway once so many members have
refused that the rest cannot save the submission. In a stall of 25 simulated servers with one paused member, one client's relayed bytes in two rounds fall from 356,328 to 0, and its gateways from 6 to 2.

**Graded pieces go only to holders that ask.** Members still send the plain pieces of older submissions unasked, so refutations, reports of undeliverable submissions and the erasure of keys are unchanged. A holder asks
for the graded ones of an omitted submission if it has no verified share, and if either fewer than 7 members list it, or its plain pieces have failed. It decides that after the commit, when the late batches have arrived, and again
after the early forwarding. It does not ask with fewer batches than a quorum has honest servers, because its own link may then be the cause. The members' next batches answer. The batch for one omitted submission of grade 2 falls from 243 to 130 bytes.

| other option | why not |
|---|---|
| A holder requests graded pieces at the start of an attempt, and waits for them. | One listing suffices for such a request, so one Byzantine server could delay every attempt by the timeout. |
| A member sends graded pieces unasked if it had not listed the submission before the commit. | Congested members save late, so this would again send the most when links are full. |
| No plain pieces unasked either | The reports of undeliverable submissions count them. They are a seventh of grade 7. |

## Gain alone

These are single simulations of 60 servers and 240 clients on 4 and 1 Mbit/s, with 100 ms and 1% loss. Fast servers stop silently during a shuffle. Figures are KB per round, on the mean and the busiest server.

| lost | relayed, before | after | forwarded, before | after | commits in the 7 rounds from the loss, before and after |
|---|---|---|---|---|---|
| 25% | 708, 1,100 | 680, 942 | 178, 221 | 151, 176 | 5 and 6, the latter slower: 60 to 76 s instead of 26 to 64 |
| 30% | 1,288, 2,994 | 875, 1,032 | 352, 548 | 295, 325 | 0 and 1 |

**This alone does not end the collapse.** At 30%, no client had new mail delivered in either run. Any change reorders such a run's failures, so one seed says nothing about the commit times.

## Faults of the first version

A review found two ways in which no holder ever asked, so that a submission with fewer than 7 honest members was lost. Neither was released.

- The request needed the batches of a whole quorum. With 30% down, 17 servers that send none would have prevented it.
- It followed only a commit of the attempt's own round, but a commit can end at an earlier one.

## Price

A submission that only graded pieces can deliver arrives in the same round as before while rounds commit before the early forwarding, and otherwise one round later. An epoch therefore stays for four commits from its last round, instead of three,
before anybody releases it or restricts its keys to those that plain shares need.

## A test that pinned a race

`completions_that_outlast_the_relay_timeout_save_in_their_round_without_a_spare_gateway` expected its second completion in the sixth round. With the changes of the transport it came in the fourth, and
then in the fifth. The first guess was a batch of preparations on the limited links. One does run there, but the result was the same without it. By calculation, shares of grade 3 need 0.51 s of
those links, and the client counts acknowledgements after 0.5 s. The test now requires exactly one completion in its last three rounds, in any of them. Each round must still be saved through one gateway.
