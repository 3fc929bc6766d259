# W718: a restored owner made a read-only member a writer again

**Found** by a model that checked the limit of [L531](L531-restored-owner-undoes-a-removal.md).

**Cause.** The members returned only the lists that differed in a membership, and the owner ignored their roles.

**Fix.** A list from after the backup repeats each change to read-only, unless the user has added that member again.

**Test.** `restored_owner_repeats_a_change_to_read_only_unless_its_user_has_undone_that`.

**Cost.** A member that the original had made a writer again can be read-only, if another member has only the earlier list. A list of release 0.4.0 has no tag, and changes no role.
