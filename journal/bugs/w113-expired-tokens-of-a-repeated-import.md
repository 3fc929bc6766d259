# W113: the late repeat of an interrupted import printed expired invitations

**Found by** a model that read the code. A test confirmed it.

**Cause.** The [repeat](w80-interrupted-import.md) signed each invitation with its recorded expiry.

**Fix.** It renews an invitation with under half of the requested lifetime left, as `reissue` does, in the same write of the registry. Operator grants do not expire.

**Test.** `repeated_import_renews_only_the_invitations_that_expire_soon` failed before.

**Cost.** If the first output was complete and was distributed, the next revocation order voids those of its renewed invitations that are unused.
