# A full disk stopped a client

**Found.** A model that tested the programs found that on a full disk a client did not start, backups failed, and a first start
left a store that never opened. A failed restore could not be repeated.

**Cause.** The database was created in place, and `api.json` needed a new file. A failed write makes `redb` fail the reads in
progress.

**Fix.** The first database is built in memory and renamed into place. `api.json` is overwritten if it cannot be replaced, and a
start that needs space waits for it. A failed read is repeated while writers are excluded. A marker file identifies the remains
of a restore, which the next one replaces.

**Tests.** `first_opening_and_restore_can_be_repeated_after_a_full_disk`, `daemon_restarts_although_it_cannot_create_a_file`,
`read_succeeds_although_a_concurrent_write_fails`.

**Cost.** The repeated read delays commits of mail.

**The proxy setting.** A model that tested the fix found that `client run` exited on a full disk if it had to store a new proxy
setting, as after a restore. That write lay outside the retry loop, which also missed a full disk that the database reported. The
daemon now waits for space, and connects to nobody meanwhile. `daemon_waits_for_space_to_store_its_proxy` failed before.

Another model found that the waiting daemon kept the store locked, so that reading and backups hung. Each failed attempt now unlocks it
(`store_is_readable_while_the_daemon_waits_for_space_to_store_its_proxy`).

**Deletions.** A model suspected that a deletion fails on a full disk. It can, like any write: the store is copy-on-write, and the reserved space is
only for the files that shape requests. The error names the file, and nothing is lost
(`deletion_that_fails_on_a_full_disk_changes_nothing_and_can_be_repeated`).
