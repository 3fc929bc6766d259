# W799: a burst of long texts was named late

**Found** by a rerun of the case of [H434](H434-flooder-with-many-mailboxes.md). Its 256 cells were not named within two rounds of the first reply. The fix of
[W435](W435-photo-named-as-flood.md) caused it.

**Cause.** Up to 292 unread cells counted as chunks of files until enough others had been read.

**Fix.** Each part of a text states their number, so the missing parts of recent incomplete texts count as unread cells of texts.

The first attempt still failed the case. Cells of many mailboxes arrive out of order, and wait undecrypted for the earlier ones, so chunks of files counted as texts too.
A cell that has overtaken up to 1,024 others is now decrypted on trial, with a copy of the ratchet. That passed 2 of 3 runs, since a reply counted only from the next
fetch on. It now counts at once.

**Cost.** Such a cell is decrypted twice.

**Tests.** `cells_that_wait_for_earlier_ones_count_as_files_or_show_their_missing_parts`, `sender_is_named_once_its_incomplete_texts_have_20_cells` and `missing_parts_are_those_of_recent_incomplete_texts`.
