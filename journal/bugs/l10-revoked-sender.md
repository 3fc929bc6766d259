# L10: a saved message was dropped when its sender was revoked

**Found by** a model, on real processes.

**How it showed.** A message was saved, and its sender revoked in that round. It never arrived, and nobody was told.

**Cause.** Key holders refused the link key of a revoked client, and skipped its submissions.

**Fix.** The ledger records the round of each revocation, and holders open submissions up to 2 rounds later, which covers the
members' clocks. Fetches stay refused. Opening every submission was rejected on paper, since 7 Byzantine members could then keep a
seized device sending. The restriction of epoch keys and the reports of undeliverable submissions had the same mistake.

**Test.** `saved_cell_arrives_although_its_sender_is_revoked_before_it_is_forwarded` failed before the fix. The trigger passes on
processes.

**Cost.** With 7 Byzantine members of a committee, a revoked device can still get cells delivered that name an unused round of an
open epoch, up to 2 rounds after its revocation. The [threat model](../../docs/threat-model.md#revocations) lists this limit and its test.

No rule of the key holders closes both. Suppose that 7 members list a submission after the revocation, and 8 deny it. Either it was saved
just before, 4 members were down and 4 are Byzantine, or the 7 are Byzantine and accepted it afterwards. The holders see the same, so
refusing it loses a saved message to 4 members. A deadline after the revocation would lose one whose honest members are down for that long.
