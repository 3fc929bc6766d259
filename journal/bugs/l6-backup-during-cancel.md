# A cancellation removed a conversation from a concurrent backup

**Found.** A model that tested the programs found that `cancel` during `client backup` gave exit 0 and a backup without any text
of that conversation. Listings omitted it too, and the restored daemon could exit at every start.

**Cause.** The key file is outside `redb`'s snapshots. A cancellation erased the key that an open snapshot still needed, and an
undecryptable record counted as absent.

**Fix.** Each snapshot registers a key cache before it begins, and an erasure first copies the old key into every such cache. A
text whose key is erased is now an error. A restore of an incomplete backup of 0.2.0 names the affected contacts, and removes
the messages that have no text, so that the client runs.

A lock between readers and erasure was rejected, because a long backup would stall the worker. Repeating the read was rejected,
because cancellations could starve it.

**Tests.** `snapshot_keeps_its_texts_during_a_cancellation`, `database_that_is_older_than_its_key_file_is_reported`,
`restore_reports_the_conversations_that_a_released_backup_omitted`.

**Cost.** An erased key stays in memory until the reads that began earlier end.
