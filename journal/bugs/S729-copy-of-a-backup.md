# S729: a kill during a backup left a hidden copy

**Found** by a model that read the code.

**Cause.** From its third backup on, a running client replaces the file's snapshot, and did so through a hidden temporary file. That stayed after a kill, with the
backup's key, also once the user had deleted the backup.

**Fix.** The file is replaced in place: the new content is appended, then written at the start, and then the file is truncated. A restore accepts each
intermediate state. A complete file has the same format as before.

**Elsewhere.** `qpost file save` writes a received file through a temporary one too. That must not have the final name, so it is now visible, as `qpost-incomplete-…`.

**Tests.** `backup_creates_no_second_file_that_a_kill_could_leave`, `backup_is_restorable_after_each_part_of_its_replacement`.

**Cost.** The second snapshot is written twice. A backup with trailing bytes is no longer refused.
