# S133: a restored directory invited a revoked name

**Found by** a model, on real processes. A client was revoked before it had joined. The organizer restored an earlier backup, and imported the members file and
the same sheet. The name got a new invitation, and joined.

**Cause.** An import confirmed only the revocations of invitees that the directory had, and learned only of those that had joined.

**Fix.** The registry records the names of all imported revocations, of clients and of operators. A sheet skips such a name, and lists it as revoked.

**Rejected.** Recording each target under its identifier: a revocation key may name any identifier, and so could use up all mailboxes.

**Test.** `sheet_does_not_invite_a_name_that_another_copy_of_the_directory_revoked_before_it_joined` failed before.

**Cost.** One name per revocation in the registry.

**Limit.** If the directory has an active slot of an operator, a sheet can replace a further one that was revoked before it joined.
