# Older tokens refused the current members file

**Found.** A model that tested the programs renewed the monitoring credential. `revoke-online --members` and the import into a
backup then refused the file. The manual stated that the file becomes unreadable at 64 MiB.

**Cause.** The file's chain starts at the credential's position, which an older verifier has not reached.

**Fix.** The organizer signs that position in the credential, and the file carries the signature. Online commands also use an
unverifiable file's servers for bootstrapping. A proof above 24 MiB is cut to its first page, which an import accepts as a step.

**Alternatives and limits.** Keeping the whole chain was rejected, because the file could then never be shortened.

**Tests.** `members_file_of_a_renewed_credential_updates_older_tokens_and_directories`,
`proof_above_the_size_limit_is_imported_in_pages`.

**Cost.** Both tokens hold one more epoch and signer set.
