# H687: a crash of 30% in the round after several joins ended the certificates

**Found by** a model that tested growth on processes. Release 0.4.0 has it too.

**How it showed.** 4 servers joined 10, and 4 founders crashed before the next handover. Rounds committed, but no epoch was certified, so servers refused every client until a founder
returned. The monitor reported the outage, but counted 7 live servers instead of 10.

**Cause.** The signers were still the 10 founders, which tolerate 3 crashes. The wait of [H682](H682-crash-after-joins.md) counts only the holders of the mailboxes, and the newcomers' chain keys
waited for the next commit. The monitor subtracted the crashed servers twice: as absent from the current epoch, and as unreachable in the last certified one.

**Fix.**

- A join that adds a member waits for the handover if the signers would not survive a crash of 30% of the new size. A newcomer causes that wait only until the next commit, and for
  two rounds of the handover that lists it. A reviewing model had shown that signers could prolong a first version for good, by reports of lost keys.
- While the signer set is fragile and a member has no key of it, the announcements get a block at once.
- A server reports as absent only the members outside the certified epoch.

No rule lets the 10 signers survive 4 crashes. The wait keeps a fourteenth member from raising the promised tolerance, and the early block shortens the time in which those crashes matter.

**Tests.** `signers_survive_a_crash_of_30_percent_directly_after_four_joins` failed before. New are `signers_survive_a_crash_of_30_percent_after_each_join_…`, for 5 to 25 founders,
`newcomers_that_withhold_their_chain_keys_…`, `mail_is_read_after_a_crash_of_30_percent_directly_after_the_fourth_of_four_joins` and `monitor_counts_each_crashed_server_once_…`.
The set-ups of the ledger tests that grow a network at once now run the handover for which a join waits, as members do. Its absence had failed an earlier attempt.

The test with running servers also passes with only the early block.

A second review noted that newcomers which skip commits and replace each other can renew the wait, if they always join before an honest one and the signers have no spare. That was not run.

**Cost.** Such a join takes two or three further blocks.
