# An entry committee could conceal a revocation

**Found.** A model's review of the invariants stated it.

**Cause.** Clients took the number of revocations only from their committee's status.

**Fix.** The authenticated mailbox reply states the count at its commit. The client uses the higher count, and holds mail until it
has downloaded as many.

**Alternatives and limits.** A session's first submissions precede its first mailbox reply, and still rely on the committee. So
does a client whose gateways withhold every reply.

**Tests.** `revocation_that_every_status_conceals_is_downloaded`, and the expected failure
`first_submission_waits_for_the_authenticated_revocation_count`.

**Cost.** One integer per mailbox reply.
