# H481: the documented upgrade stalled

**Found by** two models that upgraded networks of 0.2.0 and 0.3.0 on processes.

**How it showed.** 14 of 20 servers got SIGTERM and upgraded, and the checkpoint had no quorum. With 15 of 20, it had one, but no epoch was certified.

**Cause.** The old release goes on while over two thirds run. It removes the servers that stop first, and hands the chain over to the others, who include all late ones. The
servers that upgrade are thus a smaller part of the members and signers than of the servers.

**No later release can recover in general.** Take 20 servers with t = 4, of which 6 stop first and upgrade, and 8 others follow.

- 0.3.0 removes the 6 after five commits. Its 14 members decide with 10 votes. Suppose that a new release lets the 8 members and the 6 former ones decide a block. If 4 of the 8
  are Byzantine and the 6 late servers are only cut off, those 10 decide another block of that height. The honest upgraded servers see the same in both cases, so the rule would fork
  the ledger within the tolerance.
- 0.2.0 hands over to 14 signers, of which 10 certify. Clients have accepted that set, and the former servers have no key of it. With 9 upgraded signers, a client would have to accept 9
  signatures. The 5 late signers have not erased their keys, so they and 4 Byzantine ones could later sign another successor, which the chain exists to prevent.

The first run's own state, with 17 members, could be recovered: 14 of the 20 and 12 of the 17 share over t servers. That needs a second kind of quorum in consensus and would not cover the
states above, so it was not built.

A second model checked both arguments.

**What changed.** Only the steps, so the bug stays open for servers that stop otherwise. Nobody stops early, and volunteers end their servers with SIGKILL in the announced minute. Once over a third have, the old ledger decides nothing more,
and the others can follow at any time. The loss of all processes loses no mail.

**The upgrade from 0.4.0.** Its floor keeps over 90% of the members, so any 70% suffice however they stop
(`any_70_percent_that_upgrade_from_0_4_0_decide_and_certify_however_early_they_stop`). On processes, 14 of 20 servers resumed with their mail after SIGTERM within 2 rounds, and
within 22 (one run each). Between two thirds and 70%, two cases remain. Take 34 of 50 servers, with t = 10:

- If 12 stop some rounds before the others, 0.4.0 hands over to a set in which the 34 have weight 52 of the required 53. So have the 16 late servers with 10 Byzantine ones, and no
  release can accept the one without the other (`no_signer_quorum_suits_two_thirds_that_upgrade_from_0_4_0_over_several_rounds`).
- If they stop together, 0.4.0 removes 4, and 30 of 46 members lack one vote. A quorum of (n + t) / 2 + 1 until the first commit would be safe against t servers. It would let
  fewer lost disks and Byzantine votes fork the ledger than are tolerated now, and was not built. The test below shows this case.

**Tests.** `two_thirds_of_the_servers_can_activate_the_rules_after_their_notices_of_departure` is expected to fail. The two scripts that showed the bug still do. Their successors
send SIGKILL as the changelog says, and pass. That makes the second one equal to its own control.

**Cost.** Volunteers must act in the same minute.
