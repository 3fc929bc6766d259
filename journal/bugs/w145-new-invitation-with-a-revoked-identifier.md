# W145: a restored directory signs an invitation that is already revoked

**Found by** a model, on real processes. A name was revoked before it joined. After a restore and an import, `invite-client` gave it the same identifier, so the
client was refused as revoked. The same holds for an operator.

**Cause.** An import keeps the [revoked names](s133-restored-directory-invites-revoked-name.md), but not their identifiers.

**Fix.** The registry keeps each imported name with its identifier. Every assignment skips such a pair: a client's first and further mailboxes, a server,
a slot and a reused server identifier. Reserving all identifiers up to a revoked one would be simpler, but a members file does not prove its revocations, so
one wrong entry could use up the capacity.

**Tests.** `restored_directory_invites_a_revoked_name_under_another_identifier` and `restored_directory_assigns_no_revoked_identifier_to_a_further_mailbox_or_slot`
failed before.

**Cost.** The skipped mailboxes stay unused, as they would have in the lost directory.
The changed field was in no release. A tester showed that a directory does not open if a build between 358af0c and d4979a1 has imported a revocation into it.
