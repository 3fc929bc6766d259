# H115: a restart with 65,000 revocations is not confirmed in time

**Found by** a model that repeated the scenario of H3 with high server identifiers. On a busy machine, `submit` timed out in five of five runs.

**Cause.** For each revocation of a restart, a server searched all earlier ones, which took quadratic time.

**Fix.** It searches only for the revocation of an operator's key, the one kind that the ledger applies repeatedly.

On processes, the same scenario then passed in four of four runs on a busy machine.

**The same mistake for clients.** A model that searched for it found that each revocation of a client that had not joined scanned all listed ones twice. With
59,925 such mailboxes and 14 servers, `submit` timed out on processes. The state now has an index of the listed targets. It is neither hashed nor stored, and
is rebuilt from a snapshot.

**Tests.** `restart_does_not_scan_the_repeatable_orders_for_a_revocation` and `restart_does_not_scan_the_client_revocations_for_a_revocation` insert an order
that only a scan would find, so they need no clock. Both failed without their fixes. `restart_records_each_of_65000_revocations_once` and
`listed_revocation_of_an_unadmitted_client_stays_applied_in_a_decoded_snapshot` check that the ledger's rules are unchanged.

**Cost.** One identifier and name in memory for each revoked mailbox.
