# A wipe left keys or the store

**Found.** Models that tested the programs saw `client wipe` fail with a read-only key, a full disk, a missing store, an unreadable
subdirectory, and a key on a drive that was removed.

**Cause.** The wipe removed no file that it could not overwrite, and kept the store after any error. It wrote to holes, which needs
free blocks. It recognized a client by three files only, and found a daemon only while `identity.key` was readable.

**Fix.** Each file is handled on its own: made writable, overwritten page by page, and removed in any case. A failed write of a page
that has only zeros is no error. The report names each file that remains or was not overwritten, and an empty `incomplete-wipe` keeps
the wipe repeatable. Any file that only a client has, or an identity of its format, identifies the directory.

A wipe also zeroed the `directory.bin` that the clients of a local network share by hard links. It now only unlinks that.

**Tests.** `wipe_overwrites_read_only_files_and_ignores_an_unreadable_subdirectory`, `wipe_succeeds_although_writes_to_holes_fail`,
`wipe_erases_a_client_of_which_any_one_secret_file_remains`,
`lock_and_wipe_reach_a_daemon_whose_key_drive_is_removed_and_the_wipe_reports_the_key`.

**Cost.** Two system calls per 4 KiB.
