# S81: an outdated sheet replaced a revoked slot

**Found by** a model that read the code.

**Cause.** `invite-operators` compared the sheet's count with the active slots. After `revoke --server`, the same sheet granted a new one.

**Fix.** The revoked slots of the operator's current grant count too. `invite-operator` still replaces one on request.

**Test.** `outdated_sheet_does_not_replace_a_revoked_slot`.

**A gap and a regression.** A model that read the code found that the revoked slots of an earlier grant did not count. A model that tested the programs found
that a revoked slot and its replacement both counted, so that a grown operator got no grant. The registry now records the most slots that each operator has had
at once, and a sheet must exceed that. `outdated_sheet_does_not_replace_a_slot_of_a_revoked_grant` failed before. For slots that 0.2.0 has replaced, both
still count, and `invite-operator` adds the slot.

A further model found that this record omitted the slots that a restored directory imports. An import now updates it
(`sheet_does_not_replace_a_revoked_slot_that_a_restored_directory_has_imported`, which fails without that).
