# W771: a newer token called a valid members file foreign

**Found by** a model that tested the organizer's tools on processes.

**How it showed.** `revoke-online --members` applied its order, and then failed with `is not a membership of this network`.

**Cause.** A file that is written in the epoch of its credential has no statement. Only a statement showed that a proof is old, so the old epoch was compared with the newer digest.

**Fix.** Without a statement, the lineage and number of the epoch show that. It also applies to `status`, `submit`, an import, and a lagging server's answer.

**Test.** `members_file_without_a_statement_is_older_than_a_later_token_or_import`.

**Cost.** None.
