# S609: a newcomer learns the time of an earlier text

**Open, and narrowed. Found** by a model that reviewed the fix of [W305](W305-text-after-an-addition.md). Each writer sent a newcomer the time of its last text under the old key, also if that had preceded the addition.

**Cause.** Only the owner and the newcomer knew the time of the addition, so the newcomer compared them.

**Fixed part.** A writer's snapshot states the times of the last three epochs with an addition, in up to 31 bytes. The writer reports only a text that follows one
(`newcomer_learns_no_time_of_a_text_from_before_its_addition` failed before).

| open part | attempt |
|---|---|
| The identifier of a text has its time in seconds, and the next header and each floor name it. Release 0.4.0 had that too. | Identifiers with only the day were built, and undone. A reviewing model saw that a resumed memory snapshot keeps its run tag, and would repeat identifiers, whose texts the members drop. |
| All members read one floor cell. If a text falls between two additions, the second newcomer learns its time too. | Not built: only the owner's private snapshot could report it, which delays the notice of loss while the owner is away. |

**Tests.** `newcomer_learns_no_time_from_the_identifier_of_an_earlier_text` and `second_newcomer_learns_no_time_of_a_text_between_both_additions` are expected to fail.
