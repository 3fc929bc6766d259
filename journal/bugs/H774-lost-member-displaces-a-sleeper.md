# H774: after two lost servers were replaced, a change of turn stopped the rounds

**Found by** a model that tested the fix of [H231](H231-growth-during-a-turn.md) on processes. That fix caused it, so no release has it.

**How it showed.** 2 of 12 servers crashed and were replaced, and 13 were members. When 3 then slept and returned as 3 others stopped, 7 of 11 members ran.

**Cause.** The second join kept a lost member above the peak, as if it slept. The floor keeps the longest absences, so it later removed a sleeping member in its place.

**Fix.** A join that brings the present members back to the peak keeps no absent one. Each member that later becomes silent first removes one long absent member above the peak, and until then
no notice of departure removes anybody. At first a notice removed one too. A model showed on processes that a single graceful restart then stalled the next turn (`graceful_restarts_after_growth_…`).

**Test.** `lost_members_that_joins_have_kept_displace_no_member_of_a_later_sleeping_group` covers 7 to 50 servers, and every number of losses and replacements. A turn must succeed after a full
replacement, and whenever it does under the rules of 0.4.0.

**Cost.** After growth by over a tenth during a turn, each further departure without a prompt successor costs the sleeping group one of its additional members. A deviating server can repeat that
by missing 5 commits and joining again, which leaves the members that 0.4.0 keeps.
