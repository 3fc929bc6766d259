# L531: a restored owner brought a removed member back

**Found** by the groups' model (seeds 32523 and 48550), which a model had written. An owner whose own snapshots had expired or were undecryptable confirmed
the list of its backup. A removed member then read later texts, and a writer that the original had added went on under its old key, unheard.
A restart that had lost the owner's snapshot, but not a member's, had the same effect without a confirmation.

**Cause.** Only the owner's snapshots to itself had the list. Writers accepted any newer one.

**Fix.** Members keep the lists that the owner can lack, and return them with the owner's tag ([rules](../../docs/protocol/groups.md#a-restored-owner)).
Nobody writes until they have had time to reply. A writer refuses the key of a member whose removal it has read, however late it returns. A restart since the
newest epoch now needs the confirmation too. The confirmation repeats each notice of a removal.

| rejected | reason |
|---|---|
| Replies without a tag | Any member could remove the others. |
| Removing whoever any list lacks | The model removed members that the original had added again (seeds 1635, 60733). The owner now takes each member's latest addition, and waits for that member too. |
| Continuing by itself after a timeout | It was the first fix. A removed member read the owner's texts whenever the members that knew were offline for 80 rounds. The owner now names them, and goes on waiting unless its user confirms again or removes them. |

**What no fix reaches.** Take two runs with one backup. In the first, the original removes X after the backup, and every cell that states this expires before any honest member reads it. In the second, it sends
only cells of the same number and times, which expire unread too. The backup, the servers' state and each honest member's state are then equal, and a deviating X can answer alike. The restored owner must thus give X the key
in both runs or in neither, and in the second X is a member. The same holds if the user continues without the only members that have read the removal. Likewise, if only the removal is reported and not a later addition, the member is removed and told.
[S608](S608-untagged-lists.md) has the lists of release 0.4.0.

Another model checked that argument. It holds only if every cell of the removal has expired unread, and X deviates or has never read it. It does not cover the following, nor [W718](W718-undone-demotion.md).

**Later members.** A member from after the backup was not asked, and its replies had no list. Now each reply has the newest list, which the owner applies whoever sends it, and an online member replies at least once in
each retention period. One that reads the notice of its omission first returns its last list too. `restored_owner_repeats_a_removal_in_the_reply_of_a_later_member` and `later_member_that_a_confirmation_omits_reports_a_removal`
fail without `ApplyNewestList` and `ReplyAfterOmission`.

**Open.** The only honest reader of the removal was added after the backup and has no retained reply with a tag, since it is absent, removed or only invited, or has its list from release 0.4.0, or has since left, been restored or been revoked. The owner cannot wait for a client that it does not know, and one that has left
has erased its lists. `restored_owner_learns_a_removal_that_only_a_later_member_has_read` is expected to fail.

A change to read-only under release 0.4.0 is undone too, since any member can forge the roles of a list without a tag. Asking the user about each, as for a removal, was not built.
`restored_owner_repeats_a_change_to_read_only_of_release_0_4_0` is expected to fail.

**Elsewhere.** A backup from between a confirmation and its epoch held every text until the next renewal (seed 71154). That epoch now starts at once. A model that tested this fix on real processes found that an addition in the backup's queue started a new membership,
which no earlier list could end. It now dates from the backup. The same model found that writers waited for good on lists without a tag.

**Tests.** `confirmation_of_a_restored_owner_lets_no_removed_member_read` runs whole clients. `restored_owner_uses_no_key_until_each_member_has_replied_or_its_user_has_decided` covers the timeout, and so does the model's `AllMembersReply`. That found a removal which waited behind a queued text and addition, and is now in the next epoch. `directed_tests_fail_without_their_rules` removes
`CollectMemberLists` and `RefuseRemovedMember`. The model forbids each removal that a writer has read to be undone for its texts.

**Cost.** After a confirmation, texts wait for the replies: about 40 rounds if all members are online. One that has declined or is away stops the group until the user confirms again. Each member gets a second snapshot.
A snapshot has 16 further bytes, and a member stores its list twice.
