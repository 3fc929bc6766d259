# L514: a restart locked out a client that had joined with a replaced invitation

**Found by** a model that tested restarts on processes.

**How it showed.** A restart discarded the client's join, and included the revocation of its invitation. It could never join again, and new mail to it was `delivered`.

**Cause.** Every order repeated the revocation of each replaced invitation, even if an import had shown that its client had joined with it.

**Fix.** An import removes such an invitation from the replaced ones.

**Test.** `replaced_invitation_is_not_revoked_once_its_client_has_joined` failed before.

A model that tested this fix found a second path: returning servers offered the submitted order as a permanent statement. A server now keeps no revocation of an invitation that its
ledger shows as used (`client_that_joined_before_the_revocation_of_its_invitation_joins_again_after_a_restart`).

**What remains.** Without an import, the directory cannot know of the join, and the restart ends that invitation as the organizer has ordered. `reissue` then still works.
