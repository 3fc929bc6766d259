# H481: the documented upgrade stalled

**Found by** two models that upgraded networks of 0.2.0 and 0.3.0 on processes. It is not fixed.

**How it showed.** 14 of 20 servers got SIGTERM and upgraded, and the checkpoint had no quorum. With 15 of 20, it had one, but no epoch was certified.

**Cause.** The old release goes on while over two thirds run. It removes the servers that stop first, and hands the chain over to the others, who include all late ones. The
servers that upgrade are thus a smaller part of the members and signers than of the servers.

## The ledger

**Built, and undone.** Until the rules of version 5 were active, a quorum was all members but just under a third of the servers, former members included, and at least (n + t) / 2 + 1 of the n members.
So it shared over t with every other quorum, of either release. Malachite kept its threshold, so that old logs replayed, and got the smaller polka as an input.

On processes, with the first script altered to other sizes and to 0.4.0, and one run each:

| servers that get SIGTERM within two rounds, and upgrade | before | after |
|---|---|---|
| 11 of 16, from 0.4.0 | No block | All mail is read |
| 13 of 19, from 0.4.0 | No block | All mail is read |
| 14 of 20, from 0.3.0 (the unaltered script) | No block | Blocks, but no certificate: the old release had handed over to 14 signers |

A reviewing model rejected it. With 500 servers, 100 Byzantine ones and 19 lost disks could fork the ledger, where 151 faults are needed otherwise, and that is within the promised tolerance. The
window also lasted through a stall, and the smaller certificates stayed acceptable for old heights. A fork is worse than a stall that a restart ends.

`two_thirds_of_the_servers_can_activate_the_rules_after_their_notices_of_departure` is expected to fail.

## The signers

Let L servers be late, and let the old release have handed over to a set in which the others are no quorum. The late ones and t others then have at least the weight of the upgraded ones.

If they have a quorum, no release can let clients accept the upgraded servers without the organizer:

1. In one run, the upgraded servers certify a successor, with their keys of that set and any long-term keys.
2. In another, nobody upgrades. All members decide the block that issues an ordinary handover, and the servers that upgraded in the first run stop before they sign it, so they erase nothing.
   The late ones and t Byzantine servers sign it, and a client that gets their certificate follows it.
3. Whoever later has the disks of those, and of the Byzantine ones, can build the certificate of the first run. A client cannot tell the runs apart, and the chain exists to prevent that forgery.

That holds for 14 of 20 from 0.3.0, and for 67 of 100 from 0.4.0 if 20 stop some rounds earlier (`late_and_byzantine_signers_are_a_quorum_…`). From 0.4.0, any 70% suffice however they stop
(`any_70_percent_that_upgrade_from_0_4_0_decide_and_certify_however_early_they_stop`).

Otherwise both lack exactly one vote. With equal weights, as for 15 of 20 from 0.2.0, a client that accepted the upgraded servers would accept any as many, and two such sets can share only t.
With half weights, as for 34 of 50 from 0.4.0 (`no_weight_threshold_suits_…`), that holds only for a rule of weights. One that also required every signer of half weight would be safe. It would add a second
kind of certificate for that one tie, and was not built, so no proof covers that case.

A second model checked the arguments for a quorum and for equal weights. `two_thirds_that_upgrade_from_0_4_0_over_several_rounds_certify_an_epoch` is expected to fail, and both original scripts still do.

**The steps** therefore stay: nobody stops early, and volunteers end their servers with SIGKILL in the announced minute. Once over a third have, the old ledger decides nothing more.
