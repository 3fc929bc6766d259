# H821: a writer waited for good after a confirmation of release 0.4.0

**Found** by a model that tested on processes. That release had undone a removal which the writer had read. After the upgrade, its texts stayed queued, and the owner showed nothing.

**Cause.** The owner took untagged lists only after a confirmation of its own.

**Fix.** Every owner from that release puts them to its user.

**Test.** `upgraded_owner_asks_its_user_about_a_removal_that_release_0_4_0_has_undone`.

**Cost.** In any group from that release, a deviating member can [stop the writers](S608-untagged-lists.md) until the owner's user decides its report or removes it.
