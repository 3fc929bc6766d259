# S701: a backup's repeated invitation undid a later removal

**Found** by the groups' model (seed 302785). A restored owner kept a member although another had reported its removal.

**Cause.** The backup had a repeated invitation that was not sent yet. It took its round from the restored owner's snapshot, and so counted as a request after the removal.

**Fix.** It dates from the backup's last reading, like a queued addition.

**Test.** `invitation_that_a_backup_has_yet_to_repeat_undoes_no_later_removal`.

**Cost.** If the backup directly follows an earlier repetition, a member that has left may need a further `group add`.
