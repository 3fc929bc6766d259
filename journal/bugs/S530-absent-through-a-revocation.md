# S530: a reinstated writer used a removed member's key

**Found** by the groups' model, which a model had written. A writer was offline from its revocation to its reinstatement. Until the owner was online, it wrote under a key
that a member had, whose removal the owner had reported as complete.

**Cause.** No cell is sent to a revoked client, and only a client that had seen its own revocation waited for the owner.

**Fix.** Every client downloads the ledger's orders before it sends mail. It now keeps the reinstatements among them in `reinstatements.bin`, and a new one
of its own counts like a revocation that it has seen. The store has the last one that it has applied, so a restored writer waits too.
A model that tested this on real processes found that it missed a group whose invitation was still unread. An invitation from a row before the reinstatement now waits
as well (`reinstated_client_uses_no_key_of_an_invitation_from_before_its_revocation`).

**Test.** `writer_that_was_absent_from_its_revocation_to_its_reinstatement_uses_no_key_of_a_removed_member`, on whole clients. Its predecessor gave the writer no
input, and so could not pass. The model has lost its exemption.

**Cost.** A client that release 0.4.0 has reinstated waits once more for each owner, at the next order. So does a returning client for a group that was created between its
reinstatement and its return, since an order has no row. No request changes.
