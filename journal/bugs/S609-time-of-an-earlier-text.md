# S609: a newcomer learns the time of an earlier text

**Open, and narrowed. Found** by a model that reviewed the fix of [W305](W305-text-after-an-addition.md). Each writer sent a newcomer the time of its last text under the old key, also if that had preceded the addition.

**Cause.** Only the owner and the newcomer knew the time of the addition, so the newcomer compared them.

**Fixed parts.** A writer's snapshot states the times of the last three epochs with an addition, in up to 31 bytes. The writer reports only a text that follows one
(`newcomer_learns_no_time_of_a_text_from_before_its_addition` failed before).

The identifier of a text has its time in seconds, and the next header named it, as in release 0.4.0. The first text to a newcomer now names its predecessor by its run and its time modulo 251 s. All earlier texts are delivered by then.
A member matches that against its latest shown text and the waiting ones, by the sequence number too. After a restore or a cancellation has forked the chain, it waits for the earlier rows and reports no gap.
A newcomer can still test a guessed second, and sees whether the writer has been restarted since.

A reviewing model found that the first version waited neither for a resend nor, after a fork, for an unread row. `text_with_a_masked_predecessor_waits_for_the_resend_of_that` and
`text_of_a_restored_writer_waits_for_the_unread_row_of_its_masked_predecessor` failed on it.

| open part | attempt |
|---|---|
| A floor names the latest text, and a header the deleted ones that may arrive. A newcomer reads such a cell if an earlier text is deleted, held or lost in a restart, or if another text follows its addition. | Identifiers with only the day were built, and undone. A reviewing model saw that a resumed memory snapshot keeps its run tag, and would repeat identifiers, whose texts the members drop. A floor is compared by its order, so it cannot be masked. |
| All members read one floor cell. If a text falls between two additions, the second newcomer learns its time too. | Not built: the floor of that cell has the same time. |

**Tests.** `newcomer_learns_no_time_from_the_identifier_of_an_earlier_text` fails without `MaskPredecessor`. It now takes its cell from the permit, as the client does.
`member_shows_a_text_with_a_masked_predecessor_in_order_and_with_a_gap_only_if_that_is_missing` guards the reader.
`newcomer_learns_no_time_from_the_floor_after_a_deleted_text` and `second_newcomer_learns_no_time_of_a_text_between_both_additions` are expected to fail.

**Cost.** None in bytes. The first text of a restored writer after an addition can wait for the second readings of the earlier lines.
If only the timeout or the user ends that wait, it reports one missing text although its predecessor may have been shown.
