# S914: a second restore drops a restored owner's requests

**Found by** a model that tested [W839](W839-request-that-matches-a-backup.md) on processes. It is open, and no fix was built.

**How it showed.** The original had changed the members after the backup. The restored owner's user added one member, made one read-only, and removed one that the original
had added again. The directory was then moved before the client ran. All three requests vanished without a notice.

**Cause.** `Ownership::handle_restore` counts every queued change as one of the backup. Adopting the original's list drops those additions and changes of role, and
binds those removals to the backup's epoch.

**A possible fix.** Keeping the earlier count is unsafe for additions, since the copied client may have applied one and removed that member again. Removals and changes to
read-only can stay requests, but their order relative to the dropped additions must hold.

**Test.** `removal_by_a_restored_owner_outlasts_a_second_restore` is expected to fail.
