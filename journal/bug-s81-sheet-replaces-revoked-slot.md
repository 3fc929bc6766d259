# S81: an outdated sheet replaced a revoked slot

**Found by** a model that read the code.

**Cause.** `invite-operators` compared the sheet's count with the active slots. After `revoke --server`, the same sheet granted a new one.

**Fix.** The revoked slots of the operator's current grant count too. `invite-operator` still replaces one on request.

**Test.** `outdated_sheet_does_not_replace_a_revoked_slot`.
