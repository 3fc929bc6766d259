# L156: a restarted network and the earlier majority never found each other (partly open)

**Found by** a model that tested the fix of L152 on processes, in 5 of 5 runs.

**How it showed.** Five of 16 servers were restarted. Over a retention period later, the other 11 committed rounds too, and had either forgotten the five or
knew only their earlier addresses. Mail between the two parts was `delivered` and never read.

**Cause.** The ledger dropped the address of each departed server after a retention period, so nobody sent an introduction.

**Fix.** It keeps the addresses of the members that a restart without a vote has removed, until they return or are revoked or replaced.

**Cost.** Those addresses stay on the ledger, and about two members dial each of them per round, with at most one such connection per member. Their identifiers
are not reused. No format changes.

**Still open.** The parts stay apart if the 11 are also revoked or replaced, or if 0.2.0 applied the restart. No fix was built: the ledger has no field for
those addresses. `revoked_majority_stops_serving_although_it_has_committed_for_over_a_retention_period` is expected to fail. A part that has kept running for over a week
refuses the expired order, and needs another restart.

**Test.** `parts_that_have_both_committed_for_over_a_retention_period_merge` fails without the fix.
