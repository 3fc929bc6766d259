# W96: a restored client repeated outbox identifiers

**Found by** a model that read the code, and confirmed by others with a unit test and on processes.

**How it showed.** An identifier that the original gave out after the backup named another message in the restored client. A script that had kept it
read that message's state, or cancelled it.

**Cause.** The counter continued from the backup. After the removal of a store it started from 0.

**Fix.** As for [W70](w70-restore-repeats-inbox-indices.md), both raise the next identifier to the Unix time in milliseconds.

**Tests.** `restored_client_repeats_no_outbox_identifier_of_the_original`, which was expected to fail, and
`new_store_repeats_no_outbox_identifier_of_the_removed_one`. `message_that_was_queued_in_a_backup_may_arrive_after_its_cancellation` assumed that the
first identifier after its restore is 1, and now reads it from the outbox.

**Cost.** Identifiers then have 13 digits. A plain copy of the directory cannot be detected, and still repeats them.
