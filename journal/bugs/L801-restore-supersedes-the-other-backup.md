# L801: a restore supersedes the other of the two newest backups

**Open. Found** by a model that tested restores on processes, in one run each on this release and on 0.4.0. A user makes two backups, restores the newer, exchanges mail, and then restores
the older. That cannot decrypt the mail since the first restore, and says so. A random workload lost 7 texts with this history.

**Cause.** A restored client announces only the key of its own file.

**Not tried.** A backup could list the other key that was announced when it was made. A restored client would then also revive a key that `forget-backups` has withdrawn since, which
`forgotten_backup_cannot_decrypt_the_session_of_a_later_restore_or_copy` forbids only for a withdrawal before the backup.

**Test.** `second_newest_backup_reads_mail_after_a_restore_of_the_newest` is expected to fail.
