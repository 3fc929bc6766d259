# H80: a slot's server with only `identity.key` could not rejoin after a restart

**Found by** a model that read the code. A simulated network confirmed it.

**Cause.** The operator's assignment was only in `delegation.bin` and on the ledger. A restart can discard the latter.

**Fix.** `server init` and `server set-address` store it in `identity.key` too, as version 3 of that file.

**Test.** `slot_server_with_only_its_identity_joins_again_after_a_restart_has_discarded_its_assignment`.

**Limit.** An `identity.key` that 0.2.0 wrote, or that adopted a later address from the ledger, lacks it. Only the operator's key can sign
it, so after both losses such a server needs `server set-address`.
`slot_server_with_only_a_released_identity_joins_after_a_restart_has_discarded_its_assignment` is expected to fail.

No fix is possible for such a backup. The assignment's time is all that orders a slot's servers, so a ledger that admitted a server without
it would also admit one that the operator has replaced, such as a stolen one.
