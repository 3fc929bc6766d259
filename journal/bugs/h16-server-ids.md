# H16: server identifiers were never reused

**Found by.** A model that calculated the size limits.

**How it showed.** At 10% churn an hour with a new invitation for each replacement, the organizer could invite nobody after 55 days.

**Cause.** The ledger accepts a new grant for an identifier whose server it has pruned, but the organizer only counted upward.

**Fix.** Once all 65,536 are assigned, the organizer takes the identifier of the oldest invitation that had expired by the latest imported
epoch, and of which that members file has no grant. Revoked identifiers and slots are never reused.

**Tests.** `expired_server_ids_are_reused` failed before. `server_id_that_the_ledger_may_still_know_is_not_reused` covers the exceptions.

**Cost.** The directory forgets the earlier operator of a reused identifier. If its pruned server returns before the new one joins, the
ledger refuses the new one, and a revocation of that operator misses the server until the next import, which names the void invitation. An identifier stays in use for
the lifetime of its server and a retention period, so at the brief's churn about 37,000 are.
