# S609: a newcomer learns the time of an earlier text

**Found** by a model that reviewed the fix of [W305](W305-text-after-an-addition.md). Each writer sent a newcomer the time of its last text under the old key, also if that had preceded the addition.

**Cause.** Only the owner and the newcomer knew the time of the addition, so the newcomer compared them.

**Fix.** A writer's snapshot states the times of the last three epochs with an addition. The writer reports only a text that follows one.

**Elsewhere.** The identifier of a text had its time in seconds, and the next header and each floor name it. Release 0.4.0 had that too. It now has only the day, and a restored writer skips to the present second.

**Test.** `newcomer_learns_no_time_of_a_text_from_before_its_addition` failed before.

**Cost.** Up to 31 bytes in a snapshot. After a trial run of a backup that has written, or a disk's rollback in place, a writer's identifiers can be lower than earlier ones until the next day.

**Open.** All members read one floor cell. If a text falls between two additions, the second newcomer learns its time too, as `second_newcomer_learns_no_time_of_a_text_between_both_additions` shows.
So does a newcomer whose writer has missed over three additions. Not built: only the owner's private snapshot would report it, which delays the notice of loss while the owner is away, or every writer would send
a floor cell with an encrypted entry for each newcomer after every addition.
