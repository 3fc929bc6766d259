# W519: an added mailbox of a revoked client stayed `joined`

**Found by** a model that restored the organizer's directory on processes. `invite-client` then refused the name.

**Cause.** The restored directory's order named only the first mailbox. The ledger refuses the others with it, but an import confirmed only the named ones.

**Fix.** An import confirms the added mailboxes of a revoked client too.

**Test.** `added_mailbox_that_an_old_copy_lacks_is_revoked_with_its_owner` failed before.
