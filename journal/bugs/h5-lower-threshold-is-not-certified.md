# The order that lowers t did not resume delivery

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** 15 servers shrank to 11 and then 10, and 3 failed. The order took effect, but every submission was refused.

**Cause.** A handover needed a change of 10%. The signer set kept 11 keys and needed 8 signatures, while consensus needed 7. In a
large network, vanished members also kept t at a fifth of the old membership.

**Fix.** A handover is due once the set would not survive the failures that consensus survives. An order that lowers t removes the
members that have missed a [probe](h6-replacement-during-stall.md), if rounds would not resume otherwise.

**Tests.** `every_consensus_quorum_of_a_shrinking_network_can_certify` and
`joins_or_a_lower_threshold_end_every_stall_in_which_the_ledger_decides`, which covers 5 to 1,000 members.

**Cost.** By calculation, 500 servers hand over after 34 replacements instead of 50. A signer set of 0.2.0 that has already lost
its quorum needs a restart. An order in the first 6 rounds of a stall removes nobody, and may have to be signed again.

## A signer was dropped after one missed commit

**Found by.** A model that tested the fix. Two of 13 servers returned as four others failed, which left a consensus quorum that
could not certify.

**Tried and undone.** Signer sets that follow the membership. Another model retired two of 10 servers and wiped two others, and
all clients were refused for good. Replacing the pending statement would not help: 6 of 10 keys certify nothing.

**Cause.** No set with equal weights survives both the return and the loss of its absent members.

**Fix.** Absent members stay in the set at half the weight of the active ones, whose keys are listed twice. The bound on corrupt
keys doubles, so any two quorums still share an honest signer, and verifiers are unchanged. An absent member that has announced no
key keeps its current one, with which it has not signed the handover. A server therefore signs a handover only once it has caught up.

**Tests.** `member_that_misses_a_few_commits_stays_a_signer` failed before.
`certificate_survives_the_return_and_the_loss_of_an_absent_fifth_but_has_no_rival`,
`returning_servers_sign_in_place_of_others_that_fail_at_that_moment` and
`chain_continues_if_two_servers_lose_their_disks_while_two_are_absent` cover both faults.
`every_consensus_quorum_of_a_shrinking_network_can_certify` now compares weights instead of servers.

**Cost.** For up to 5 commits, a certificate needs one more active signer per four absent ones: 276 instead of 251 with 100 of 500
absent. Such an element has up to twice the bytes, and the departure of the absent members can cause one more handover.

## A signer was dropped after a graceful stop

**Found by.** A model that read the fix above. Two of 10 servers returned after their notices of departure as three others failed.
Rounds committed, but no epoch was certified, so all submissions were refused.

**Cause.** A notice took a member out of the signer set at once, although consensus counts it for up to 5 commits.

**Fix.** Such a member is absent like any other, and has half a weight.

**Tests.** `members_that_return_after_a_notice_of_departure_sign_in_place_of_others` failed before.
`member_that_announces_its_departure_stops_being_a_signer` required the drop itself, as a means against retired servers that raise the
quorum. `retired_members_raise_no_quorum_and_stop_being_signers_when_they_leave_the_membership` replaces it: 9 of the 13 remaining members
certify, as before, and the set loses the retired ones with the membership. `every_consensus_quorum_of_a_shrinking_network_can_certify` now
fails the heaviest members instead of the first.

**Cost.** That of absent members above, for up to 4 commits.
