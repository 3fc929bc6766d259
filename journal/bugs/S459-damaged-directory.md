# A damaged `directory.bin` revealed mail and contacts

**Found.** A model that tested the programs inverted one bit of a record. The client reconnected to all servers exactly when it read
that client's mail, and a locked client replaced the file only if the record was a contact's. By reading, it also found that the
restart reloaded `epoch.bin` without verifying it, and that the page cache shows which records are read.

**Cause.** The worker read single records from the disk, and its error restarted the round tasks.

**Fix.** A session loads and verifies all downloaded files before its first round, and then reads only its copies in memory. The
restart of the tasks is deleted. A daemon reads the files before it can be locked, so one that waits for its store ignores later
changes too. A damaged `bootstrap.bin`, which `add-server` changes from outside, counts as empty.

Repairing a record in the background was rejected: the download would still follow the mail.

**Tests.** `damaged_directory_record_has_the_same_effect_with_and_without_mail_of_that_client`,
`running_client_never_reloads_its_epoch_file`, `daemon_that_is_locked_while_it_waits_ignores_later_changes_of_its_public_files`. The
tests that changed the directory under a running client now restart it, since they would otherwise test nothing.

**Cost.** About 300 bytes of memory per admission: a calculated 1.5 MB for 5,000 clients, and 15 MB for 50,000.

The files of a stopped client are the subject of [S643](S643-unauthenticated-downloads.md).
