# S80: `revoke-online` reported success and revoked nobody

**Found by** a model, on real processes. A name was revoked and invited again. Before the new device had joined, `revoke-online` printed "The order
is in effect", and the device then joined.

**Cause.** The command found the earlier client of that name, whose revocation the servers confirmed.

**Fix.** It fails if all joined clients of a name are already revoked, and names `network revoke`. It first revokes the other names.

**Test.** `online_revocation_of_a_name_whose_only_client_is_revoked_fails`.

**Cost.** A repeated `revoke-online` exits with 1. The online machine cannot know of an unused invitation.
