# H80: a slot's server with only `identity.key` could not rejoin after a restart

**Found by** a model that read the code. A simulated network confirmed it.

**Cause.** The operator's assignment was only in `delegation.bin` and on the ledger. A restart can discard the latter.

**Fix.** `server init` and `server set-address` store it in `identity.key` too, as version 3 of that file.

**Test.** `slot_server_with_only_its_identity_joins_again_after_a_restart_has_discarded_its_assignment`.

**The remaining case.** An `identity.key` that 0.2.0 wrote, or that adopted a later address from the ledger, lacks the assignment. We wrongly
concluded that no fix was possible. [Permanent statements](../permanent-statements.md) has the fix.
