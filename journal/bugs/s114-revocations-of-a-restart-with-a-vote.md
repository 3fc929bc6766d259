# S114: a revoked server joined again after a restart with a vote

**Found by** a model, on real processes. A stalled ledger had refused the revocation. The restart dropped that server, which then joined again under a lower t.

**Cause.** An order with a vote had no revocations, because its quorum has every decided block.

**Fix.** It has those that no import has confirmed. It must fit a block, so it has at most 2,048, those of servers and operators first.

**Test.** `restart_with_a_vote_applies_a_revocation_that_the_ledger_has_refused` failed before.

**Cost.** A larger order.
