# H23: a segment that could not be opened was never repaired

**Found by** a model, on real processes. With an old segment that the server had no permission to open, a scan failed in every round, while
`server status` said that it was helping and lacked no row.

**Cause.** `read_rows` marked rows as missing after a failed read, but propagated a failed `open`.

**Fix.** Such a segment is removed and its rows are forgotten, so that repair replaces them. A lack of descriptors or memory does not count,
because it could make all servers forget the same rows at once.

**Test.** `segment_that_cannot_be_opened_counts_as_missing_and_is_replaced`.

**Cost.** The repair of up to 14 MB per segment.

**Second test.** A model that tested the fix found that a server exited if that segment was the newest, because writes and the start opened it
directly. They now share `Segment::open_or_remove` with the reads. The tests are `newest_segment_that_cannot_be_opened_prevents_no_start` and
`segment_that_cannot_be_opened_prevents_no_write_rebuild_or_removal`.
