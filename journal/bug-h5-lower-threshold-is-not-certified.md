# The order that lowers t did not resume delivery

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** 15 servers shrank to 11 and then 10, and 3 failed. The order took effect, but every submission was refused.

**Cause.** A handover needed a change of 10%. The signer set kept 11 keys and needed 8 signatures, while consensus needed 7. In a
large network, vanished members also kept t at a fifth of the old membership.

**Fix.** A handover is due once the set would not survive the failures that consensus survives. An order that lowers t removes the
members that have missed a [probe](bug-h6-replacement-during-stall.md), if rounds would not resume otherwise.

**Tests.** `every_consensus_quorum_of_a_shrinking_network_can_certify` and
`joins_or_a_lower_threshold_end_every_stall_in_which_the_ledger_decides`, which covers 5 to 1,000 members.

**Cost.** By calculation, 500 servers hand over after 34 replacements instead of 50. A signer set of 0.2.0 that has already lost
its quorum needs a restart. An order in the first 6 rounds of a stall removes nobody, and may have to be signed again.

**Still open.** A signer is dropped after one missed commit. A model that tested the fix let two of 13 servers return and four others
fail, which left a consensus quorum that could not certify (`member_that_misses_a_few_commits_stays_a_signer`).

**Tried and undone.** Signer sets that follow the membership fixed that, but a retired server then stayed a signer for five commits. Another
model retired two of 10 servers and wiped two others, and all clients were refused for good. That is worse, since the first fault ends when
servers return, and it needed looser timing in two tests. `member_that_announces_its_departure_stops_being_a_signer` guards against it. A fix
of both must let the ledger replace a pending statement, which has not been tried.
