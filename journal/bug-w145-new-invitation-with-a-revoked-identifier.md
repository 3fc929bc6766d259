# W145: a restored directory signs an invitation that is already revoked (open)

**Found by** a model, on real processes. A name was revoked before it joined. After a restore and an import, `invite-client` gave it the same identifier, so the
client was refused as revoked. The same holds for an operator.

**Cause.** An import keeps the [revoked names](bug-s133-restored-directory-invites-revoked-name.md), but not their identifiers.

**Fix.** None was built, for lack of time. Revoking the new invitation and inviting the name again assigns the next identifier.

**Test.** `restored_directory_invites_a_revoked_name_under_another_identifier` is expected to fail.
