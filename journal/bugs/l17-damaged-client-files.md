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

**Cost.** Twice the store's space, reads, writes and fsyncs, by construction. An outdated mirror costs one copy of
the file. A client without `epoch.bin` follows the chain from its invitation again. The lab's clients run without the daemon,
and have no mirrors.

**Second test.** Another model made the first version destroy its mirror: by truncating a file under the daemon, and by a crash
between the two headers with a damaged page. It also cut off only the ratchet keys, which went unnoticed. The longer copy now
gives the length. A mirror with another header is still used if it has every authentic page of the primary, and is rebuilt only
from a primary whose records are all readable. Tests: `truncation_of_an_open_file_does_not_destroy_its_mirror`,
`damaged_page_is_repaired_after_a_crash_between_the_two_headers`, `key_file_without_its_ratchet_keys_is_repaired_or_reported`.

**A regression, found by a model that tested the fix.** If a page was damaged before the store had a mirror, the mirror stayed empty, and the manual's
remedy copied it over the store. A mirror without a header is now always rebuilt, and one that cannot be is removed
(`mirror_that_is_enabled_after_damage_has_every_intact_page`).
