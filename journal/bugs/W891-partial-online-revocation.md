# W891: a `revoke-online` that failed for one name left the others out of the members file

**Found by** a model that tested the operator's tools, as a lead. Another model confirmed it.

**How it showed.** With one name that was already revoked, the command revoked the others and failed. The organizer's import of its members file then lacked those revocations.

**Cause.** Only a successful command updated the file.

**Fix.** It does so after every failure too, unless a signal has interrupted it.

**Test.** `online_revocation_that_fails_for_one_name_records_the_others_in_the_members_file`.

**Cost.** If no server answers, the command waits for them twice.
