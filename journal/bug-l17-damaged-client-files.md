# One damaged page hid all mail, and backups copied damaged files

**Found.** A model that tested the programs found that a backup copied a damaged `directory.bin`, for which the manual advised
erasing the mail. The documents stated that one damaged page makes the store unreadable.

**Cause.** Public files were neither verified nor downloaded again. The store had no redundancy.

**Fix.** A session verifies the public files at its start and after any of them fails, and discards the damaged ones. A backup
omits them, and now includes the recent admissions.

The daemon creates a mirror of the database and of the key file. Both copies get every write and fsync. A read compares them,
and repairs the one that fails authentication. An outdated page would still authenticate, so the database's mirror is used only
if its header equals the primary's, and is otherwise rebuilt once the primary has opened. Salvaging leaves without a second copy
was rejected: it loses the damaged page's records, and cannot tell free pages from live ones.

**Tests.** `damaged_public_files_are_downloaded_again`, `backup_omits_a_damaged_directory`,
`damage_to_any_page_of_either_copy_is_repaired`, `outdated_mirror_never_replaces_a_page`,
`mirror_replaces_a_truncated_file_also_after_failed_commands`, `client_that_has_run_survives_a_damaged_first_block`.

**Cost.** Twice the store's space, reads, writes and fsyncs, by construction. A crash between the two headers costs one copy of
the file. A client without `epoch.bin` follows the chain from its invitation again. The lab's clients run without the daemon,
and have no mirrors.
