# W76: `search` showed mail from a changed key without a warning

**Found by** a model that tested the programs.

**Cause.** `search` read only the revocation from the sender's contact, and `inbox` also the trust.

**Fix.** Its heading has the same warning as that of `inbox`.

**Test.** `search_result_warns_of_a_changed_key`.
