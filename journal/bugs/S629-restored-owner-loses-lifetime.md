# S629: a restored owner lost its group's lifetime

**Found** by a model that tested groups on processes. An owner set a lifetime after its backup, and was restored after its own snapshots had
expired. It and each new member then kept all texts, while the old members still showed the lifetime.

**Cause.** Only the owner's snapshots to itself returned the setting.

**Failed.** The restored owner adopted a shorter lifetime from a member's text. A deviating member could choose it, and an honest absent one revived a
lifetime that the owner had since turned off, which erased texts. It also did nothing if no member wrote. That fix was undone.

**Fix.** A snapshot has the owner's tag of the setting, and each reply returns the latest one. The owner adopts the latest valid one only once all members have replied, so that an absent member's earlier
lifetime reaches no text. A setting of release 0.4.0 has no tag, and is [put to the user](S608-untagged-lists.md).

**Tests.** `restored_owner_recovers_the_lifetime_from_its_members` now runs whole clients, in which no member writes. Its predecessor expected the failed fix.
`restored_owner_adopts_only_the_latest_setting_that_it_has_tagged_and_only_after_all_replies` forges a reply. `owner_adopts_no_lifetime_from_the_text_of_a_member_whether_or_not_it_is_restored`
has the two negative cases that were lost with that fix, and a third.

**Cost.** 16 bytes in a snapshot, and up to 27 in a reply. If the user continues without the only member that knows of a later setting, an earlier one applies until that member replies.
