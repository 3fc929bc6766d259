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

**Rejected.** Treating a read error as damage at once would destroy intact files during a brief failure of the whole disk.
`identity.key` is never replaced.

**Not covered.** A file other than a segment whose `open` fails for good is retried, not replaced. A process that cannot start its tasks at all has no ledger,
and so deletes no rows. Neither was reproduced.

**Cost.** One restart of the tasks, about 1 s, for each unreadable file.
