# W571: a text is held after its writer has returned

**Open. Found by** a browser test, in one of three runs: the first text of a member that had left and joined again did not reach the owner.

**Cause.** If the owner invites a member before it has read that member's departure, `QueuedChange::Return` later starts a new membership.
A text that the member has queued meanwhile has an audience from before that membership, so `find_key` finds no epoch with exactly its readers.
The text is held, and `qpost release` sends it. The state of the failed run was not kept, so only the unit test shows this cause.

**Not tried.** A writer could count itself in every audience that no exclusion follows.

**Tests.** `text_after_a_repeated_invitation_is_not_held_by_the_earlier_departure` is expected to fail. The browser test keeps its assertions,
but now invites the member only once the owner has read the departure.
