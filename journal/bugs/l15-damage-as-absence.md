# Damage was read as an empty store

**Found.** A model that tested the programs found that a `messages.redb` of under 4,096 bytes was replaced by an empty store,
and that `cancel` overwrote a damaged key file, after which the inbox looked empty.

**Cause.** The page layer reported a short file as empty, which `redb` initializes. A rotation replaced any damaged key.

**Fix.** The database is created atomically, so every existing file without a whole page is damage. A key file that is too short
for the database is refused at the opening. A damaged text key is replaced only when no text needs it, which is after a complete
deletion.

**Tests.** `truncated_database_is_reported_and_unchanged`, `cancellation_reports_a_damaged_key_file_and_does_not_write_it`.

**Cost.** An empty `messages.redb` from a failed first start of 0.2.0 must be removed by hand.
