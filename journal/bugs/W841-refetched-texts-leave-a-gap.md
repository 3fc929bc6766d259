# W841: refetched texts were reported as missing

**Found** by a model that tested the fix of [S830](S830-copies-of-disappeared-texts.md) on processes. Eight rejected texts returned in the order of their polls. After their release, a member had all, and was told of missing ones.

**Cause.** Each was held at once, but only the writer's last texts return their sequence numbers.

**Fix.** They return together, in their order, once all are complete or the refetch has ended.

**Test.** `several_rejected_texts_that_have_disappeared_cause_no_gap_after_their_release`. It was not run without the fix. The finder's script passes.

**Cost.** A text waits for the cells of the others, and for the next mailbox reply. If its writer leaves the group meanwhile, it does not return.
