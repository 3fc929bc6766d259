# S515: a revocation that only a lost part had applied stayed confirmed

**Found by** a model that tested a split network on processes.

**How it showed.** The organizer restarted a minority, revoked a client at the majority, and imported that. The majority was lost. The client sent mail, while `network list`
said `revoked`, and later orders omitted it.

**Cause.** An import only ever confirmed revocations.

**Fix.** Each import decides anew which are in effect, and names the others. Every later order of `revoke` repeats those.

**Test.** `revocation_that_only_a_lost_part_has_confirmed_is_repeated` failed before.

**What remains.** No server of the restarted part has the order, so the client is admitted until the organizer submits it again.
