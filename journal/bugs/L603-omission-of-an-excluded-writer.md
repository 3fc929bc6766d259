# L603: a newcomer was not told of a text whose writer was then removed

**Found** by a model that tested on real processes. A writer used the old key just after an addition, and was removed before it could tell the newcomer. Release 0.4.0 had it too.

**Cause.** Only the writer reported an omitted text, and only while it could write.

**Fix.** The owner knows the time of each addition. If it reads a later text under an earlier key, it sends the newcomer a snapshot with that text's writer and time. The writer's own report
then causes no second notice.

**Tests.** `newcomer_is_told_of_the_text_of_a_writer_that_never_learns_of_the_addition` runs whole clients. The directed test fails without `ForwardOmission`.
The finder's script treated a notice before the removal as a failed set-up. Its successor omits that condition, passes, and still fails on release 0.4.0.

**Cost.** One snapshot for each newcomer and omitted text. An owner that closes the group before it has read the text reports nothing.
