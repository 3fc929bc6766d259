# A restored owner loses its group's lifetime

**Found** by a model that tested groups on processes. An owner set a lifetime after its backup, and was restored after its own snapshots had
expired. It and each new member then kept all texts, while the old members still showed the lifetime.

**Cause.** Only the owner's snapshots to itself return the setting.

**Failed.** The restored owner adopted a shorter lifetime from a member's text. A deviating member could choose it, and an honest absent one revived a
lifetime that the owner had since turned off, which erased texts. It also did nothing if no member wrote. That fix was undone.

**Open.** `restored_owner_recovers_the_lifetime_from_its_members` is expected to fail. The members' replies to a confirmation could return the setting
under the owner's tag, as they do the [lists of members](../../docs/protocol/groups.md#a-restored-owner). That was not built.
