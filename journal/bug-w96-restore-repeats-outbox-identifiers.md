# W96: a restored client repeats outbox identifiers (open)

**Found by** a model that read the code, and confirmed by another with a unit test.

**How it shows.** An identifier that the original gave out after the backup names another message in the restored client. A script that has kept it
reads that message's state, or cancels it.

**Cause.** The counter continues from the backup.

**No fix was tried,** for lack of time. That of [W70](bug-w70-restore-repeats-inbox-indices.md) would apply, and give the identifiers 13 digits.

**Test.** `restored_client_repeats_no_outbox_identifier_of_the_original` is expected to fail.
