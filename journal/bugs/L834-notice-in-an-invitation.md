# L834: an invitation swallowed the notice of a missed text

**Found** by a model that tested on processes. With 14 writers, the owner read a text under the old key before the newcomer's invitation had left. The newcomer neither read that text nor was told.

**Cause.** The invitation stated the omission. The new group recorded it as reported, but its pending notice was not stored, and only a stored group is asked for one. The writer's own report then counted as a repetition.
The model keeps its groups in memory.

**Fix.** The pending notice is part of the stored state, so no caller can drop it.

**Test.** `notice_of_loss_in_an_invitation_outlasts_the_storing_of_its_group` failed before.

The finder's script passes.

**Cost.** One stored byte.

**Review.** Another model read the change, and found no fault.
