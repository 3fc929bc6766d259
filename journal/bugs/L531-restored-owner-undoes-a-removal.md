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
| Waiting for every member without a timeout | One that has declined, or has lost its device, never replies. |

**What no fix reaches.** If no device that knows of the removal replies, the owner's inputs equal those of a group without that removal whose members are
gone. The user's confirmation then decides, as release 0.4.0 documented. Likewise, if only the removal is reported and not a later addition, the member is removed and told.
A list restores no change of a role. A list of release 0.4.0 has no tag. An owner that is restored from that release takes the removals of such a list on trust, so a
deviating member can then remove others once.

**Elsewhere.** A backup from between a confirmation and its epoch held every text until the next renewal (seed 71154). That epoch now starts at once. A model that tested this fix on real processes found that an addition in the backup's queue started a new membership,
which no earlier list could end. It now dates from the backup. The same model found that writers waited for good on lists without a tag.

**Tests.** `confirmation_of_a_restored_owner_lets_no_removed_member_read` runs whole clients. `directed_tests_fail_without_their_rules` removes
`CollectMemberLists` and `RefuseRemovedMember`. The model forbids each removal that a writer has read to be undone for its texts.

**Cost.** After a confirmation, texts wait for the replies: about 40 rounds, and at most 80 and 2 per member while the owner is online. Each member gets a second snapshot.
A snapshot has 16 further bytes, and a member stores its list twice.
