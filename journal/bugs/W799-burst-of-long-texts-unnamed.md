# W799: a burst of long texts was named late

**Found** by a rerun of the case of [H434](H434-flooder-with-many-mailboxes.md). Its 256 cells were not named within two rounds of the first reply. The fix of
[W435](W435-photo-named-as-flood.md) caused it.

**Cause.** Up to 292 unread cells counted as chunks of files until enough others had been read.

**Fix.** Each part of a text states their number, so the missing parts of recent incomplete texts count as unread cells of texts.

**Tests.** `sender_is_named_once_its_incomplete_texts_have_20_cells` and `missing_parts_are_those_of_recent_incomplete_texts`.
