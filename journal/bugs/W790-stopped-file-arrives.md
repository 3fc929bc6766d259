# W790: a file that was reported as stopped arrived whole

**Found** by a model that recorded clients' requests on processes. The last chunk had left, and its acknowledgements were lost. A deletion or cancellation then said that only
the caption arrives.

**Cause.** The report followed the saved chunks. A chunk whose submission fails is queued again, although servers may have it.

**Fix.** A transfer records whether its last chunk has ever left, and the file counts as stopped only until then. That replaces the test for a held file, and also covers a released
one, which another copy may have completed. A file that was under way in 0.4.0 counts as possibly complete.

**Test.** `file_is_reported_as_stopped_only_if_a_chunk_has_never_left`.

**Cost.** None. The stored boolean became an enumeration with the same encoding.
