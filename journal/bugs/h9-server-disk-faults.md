# H9: disk faults stopped a server for good

**Found by** models, on real processes with a preloaded library that injects I/O errors.

| how it showed | cause | fix | test |
|---|---|---|---|
| Exit with "another process has locked the file" after a failed write | A blocking write still held `submissions.redb` when the tasks restarted, because open files did not count as users of the disk. | They count. | `open_file_counts_as_a_user_of_the_disk` |
| An endless loop of restarts on one file with a bad sector | Only a wrong checksum counted as damage. | The tracked disk records each failed read. Once the probe succeeds, a file that is still unreadable is replaced with a copy that has zeros for the bad pages. Each reader's handling of checksums then applies. | `server_recovers_from_a_bad_sector_in_each_file` |
| No start with a damaged `delegation.bin` | The error was propagated. | The file counts as absent, with a warning. | `member_runs_with_a_damaged_or_unreadable_delegation` |
| Rows behind a symbolic link were ignored | Listing did not follow links. | It does, and skips `lost+found`, which a mount point has and only root can read. | `listing_follows_links_to_directories_and_omits_lost_and_found` |
| A full disk never freed expired rows | Only the stopped tasks deleted rows. | The outage deletes segments by the last known retention, counting rounds on the monotonic clock, so that a wrong clock deletes nothing. | `server_with_a_full_disk_deletes_expired_rows_and_resumes` |
| `server status` never named a full disk (W1) | The reason travelled in a file that could not be written. | Under 4 MiB of free space is a blocking finding. | `full_disk_is_a_problem_without_a_status` |

**Failed attempt.** The first version kept doubling the restart delay after each salvaged file, and did not recover from a bad sector in
every file within 20 rounds. A salvage now resets the delay.

**A regression, found by a model that tested the fix.** With `dropbox/` on its own volume, an outage of 8 s that ended during a salvage
replaced intact rows with zeros, because the probe tested only the top directory. A page now counts as bad only if it fails again between
two probes of its own directory. The dropbox had the same mistake: it forgot rows, and for H23 removed a segment, without testing the
volume. The tests are `outage_of_a_volume_changes_no_file_whenever_it_ends` and `outage_of_the_volume_forgets_no_row_whenever_it_ends`.

The same model found that a file which could not be overwritten still caused the loop, and that neither the probe nor `server status` saw a
full volume under `dropbox/`. Failed writes and erasures are now tracked like reads (`recovery_waits_for_the_volume_of_a_failed_write`), and
the status has the least free space of all volumes.

**Rejected.** Treating a read error as damage at once would destroy intact files during a brief failure of the whole disk.
`identity.key` is never replaced.

**Not covered.** A file other than a segment whose `open` fails for good is retried, not replaced. A process that cannot start its tasks at all has no ledger,
and so deletes no rows. Neither was reproduced.

**Cost.** One restart of the tasks, about 1 s, for each unreadable file.
