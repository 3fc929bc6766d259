# H687: a crash of 30% in the round after several joins ends the certificates

**Found by** a model that tested growth on processes. Release 0.4.0 has it too. It is not fixed.

**How it showed.** 4 servers joined 10, and 4 founders crashed before the next handover. Rounds committed, but no epoch was certified, so servers refused every client until a founder
returned. The monitor reported the outage, but counted 7 live servers instead of 10.

**Cause.** The signers were still the 10 founders, which tolerate 3 crashes. The wait of [H682](H682-crash-after-joins.md) counts only the holders of the mailboxes. The monitor probably
subtracts the crashed servers twice, as absent members and as unreachable key holders of the last certified epoch.

**Tried, not kept.** A rule that delays a join while `count_spare_signers` is below 30% of the new size passed the test below. Three other tests of the ledger then failed, whose servers
join without a handover.

**Test.** `signers_survive_a_crash_of_30_percent_directly_after_four_joins` is expected to fail. The monitor's count has no test.
