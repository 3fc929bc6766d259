# W791: one small file hid a later flood

**Found** by a model that tested the client on processes. After a file of 10 bytes, a cell of text in every round never named its sender. The fix of [W435](W435-photo-named-as-flood.md) caused it.

**Cause.** An announced file exempted 292 cells, read or not, and the flood itself kept the exemption alive.

**Fix.** The store counts the fetched cells that carried a chunk, for the 64 rounds in which a finished cell is recent. Only those are exempt, besides up to 292 unread ones. Captions no longer matter.

**Tests.** `steady_flood_of_texts_is_named_after_a_small_file` and `recent_cells_of_files_exclude_texts_and_outlast_a_deletion`. The test of W435 supplied announced cells and
imitated a deletion. It now supplies the fetched ones, and the second test has the deletion.

**Cost.** One small record per recent chunk. Chunks that 0.4.0 fetched in the last 64 rounds before the upgrade are not exempt.

A second model found the changed test as strict. It noted that a changed client can add an empty chunk to each cell of text. Such a client could as well flood with real files.
