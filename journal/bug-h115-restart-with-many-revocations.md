# H115: a restart with 65,000 revocations is not confirmed in time

**Found by** a model that repeated the scenario of H3 with high server identifiers. On a busy machine, `submit` timed out in five of five runs.

**Cause.** For each revocation of a restart, a server searched all earlier ones, which took quadratic time.

**Fix.** It searches only for the revocation of an operator's key, the one kind that the ledger applies repeatedly.

**Test.** `restart_records_each_of_65000_revocations_once` checks that repeated orders are still recorded once. It asserts no time, so it also passes
without the fix.
