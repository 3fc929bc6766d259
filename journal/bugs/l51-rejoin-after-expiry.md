# L51: a client of a discarded block could not join again

**Found by** a model, on real processes. A restart discarded the block in which a client had joined, and its invitation had expired since. It was
refused for good, while its contacts kept writing to it.

**Cause.** The second admission was checked like a first one.

**Fix.** A restart without a vote extends each invitation that was assigned before its signature, and valid in the kept state, until 30 days after
the signature. `sign` says so. Revocations and replaced invitations stay refused.

**Test.** `client_of_a_discarded_block_joins_again_after_its_invitation_has_expired`.

**A regression, found by a model that tested the fix.** Orders left out a replaced invitation after its original expiry, although a restart had
extended it. The registry now records the extension (`invitation_that_a_restart_has_extended_is_revoked_after_its_replacement`).

**Cost.** Unused invitations of that time are extended too, because the record of their use is what the restart has lost. Only `client init` and `server init` still refuse them. A client that stays
offline for those 30 days needs a new invitation.
