# S837: a change to read-only added a removed member again

**Found** by the groups' model (seed 373676), once that no longer took such a change for an addition ([L826](L826-failing-seeds.md)). A restored owner still listed a writer that its original had removed, and the user made it read-only.
The owner then read the removal, and gave that client the next key.

**Cause.** The request was queued as an addition, although it invites nobody.

**Fix.** It is queued as a change of role, which has no effect on a client that is not listed. A reviewing model found that it still repeated the invitation of a writer without a reply, as all are after a confirmation. It never does now,
as the manual already stated, and the model follows that.

**Tests.** `change_to_read_only_on_a_restored_owner_adds_no_removed_member_again` and `change_to_read_only_before_the_replies_undoes_no_removal` fail without `DemoteOnlyMember`, and the seed failed before.

**Cost.** None.
