# Waiting mail became undecryptable after a restore

**Found.** Models that tested 0.4.0 lost a delivered message by one deletion after a restore, by a second restore, and by killing a
third backup. They suspected that a repeated cell of a deleted text does the same, which a store test confirmed. Another model found
that a blocked contact's cell kept the secret after a message had disappeared (S517).

**Cause.** A deletion and a repeated cell erased the backup's secret at once. A second restore gave its ratchets the first backup's
expiry. An unconfirmed key displaced the second confirmed one. The wait for unread cells counted those that are never fetched.

**Fix.** Every cause now only schedules the erasure, which happens at the next reading that leaves no cell of an unblocked sender
unread. The deletion says so, and `delete --backup-key` confirms an immediate one. The latest backup's ratchets have their own
expiry. A key displaces a confirmed one only at its confirmation. Ratchet keys that are sent before then are not announced with it,
so `client backup` then replaces the file's snapshot with a later one. A third announced key would have enlarged every cell.

**Tests.** `deletion_keeps_the_backup_secret_until_the_waiting_mail_is_read`,
`resend_of_a_deleted_message_erases_the_backup_secret`, `ratchets_of_each_of_two_restored_backups_have_their_own_expiry`,
`failed_backups_displace_no_confirmed_key`, `later_snapshot_reads_the_answer_to_a_key_that_was_sent_before_the_confirmation`,
`cell_of_a_blocked_contact_does_not_keep_the_backup_secret_after_a_deletion`. The model no longer excuses a backup after an
interrupted one.

**Cost.** Until that reading, a seized restored device decrypts recorded cells of deleted messages, unless its user confirms the
erasure. From the third backup on, a running client's file is written twice. A script gets no second snapshot, so its file can miss
the answers to cells that were sent before its confirmation.
