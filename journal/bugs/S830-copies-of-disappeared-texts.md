# S830: a writer kept copies of its group texts that had disappeared

**Found** by a model that reviewed the fix of [L607](L607-rejected-text-disappears.md). A seized device yielded those copies together with an earlier backup, a recorded snapshot or the owner's device, against K8.

**Cause.** The writer sealed each text that disappeared to a key which the owner could release, because the members might have rejected it.

**Fix.** It keeps no copy. Once it knows that the members have rejected a text, it reads its own lines of the sender table, fetches those cells again, and holds the text. The escrow keys are gone.

**Why not both.** Take a writer that is stopped from the end of a lifetime until the cell has expired. Its state is the same whether or not the owner has removed it just before that text. Let the owner and the members be absent too. If the text could return in one run, the writer's device and
the owner's state, or a backup of that, would together yield it in the other, against K8. A reviewing model supplied that premise. Such a writer gets the notice of loss, as G1 states for expired texts.

**Tests.** `neither_a_device_nor_its_backup_has_a_copy_of_a_group_text_that_has_disappeared` replaces a test that counted one copy on the old code. It was not run on that code itself.
`rejected_text_of_several_cells_returns_whole_after_it_has_disappeared` and `writer_is_told_of_a_rejected_text_that_has_disappeared_and_whose_cell_has_expired` are new. The other tests of L607 keep their timing.

**Cost.** A rejected text that has disappeared returns a few rounds later, and only within the retention. A snapshot has 53 fewer bytes, and a disappearance no longer rewrites the stored groups.

**Review.** Another model agreed with the argument, and found no dependence on mail. A test on processes then found [W841](W841-refetched-texts-leave-a-gap.md).
