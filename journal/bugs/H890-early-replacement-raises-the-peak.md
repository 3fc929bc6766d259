# H890: replacements that joined at once left a lost member

**Found by** a model that tested the membership floor on processes, as a lead. Another model reproduced it on the ledger.

**How it showed.** Two of 10 servers were lost, and their replacements joined before the next commit. One lost server stayed a member, so a later crash of 3 stopped the rounds.

**Cause.** A lost member counted toward the peak for 4 more commits, together with its replacement.

**Fix.** The peak counts a new server only together with those that take part after its join ([H776](H776-second-turn-after-a-join.md)). Once the present members reach the peak, each newcomer replaces a silent member above it.

A second lead was real too: replacing 3 of 19 servers raised t to 4. The ledger kept absent members for the rounding after 4 further joins, although it keeps none once the joins reach the peak.
It now considers only the joins below the peak. Replacing a larger part can still raise t by up to 5% ([H231](H231-growth-during-a-turn.md)), and so can a join before any absence is known.

**Tests.** `replacements_leave_no_lost_member_even_if_they_join_before_it_has_missed_a_commit` covers 7 to 50 servers and every loss of up to 30%, and `replacement_of_3_of_19_servers_keeps_the_threshold` the second lead.

A reviewing model showed that a newcomer which was replaced in turn counted for the commits before its join. It now counts for none (`replacement_of_a_lost_replacement_…`).

**Cost.** None.
