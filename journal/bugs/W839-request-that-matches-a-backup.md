# W839: a restored owner dropped a request that matched its backup

**Found** by a model that tested on processes. The original had changed the roles and removed a member. The restored owner's `group add` asked for the list of the backup before the snapshots were read, and succeeded.
Nothing applied, so a member that the user had made read-only went on writing.

**Cause.** A request without an effect on the known list was not queued.

**Fix.** A restored owner queues each request. If that starts a membership, its time is that of the request.

**Test.** `restored_owner_applies_a_request_that_matches_the_list_of_its_backup` fails without `QueueRequestAfterRestore`. The finder's script passes.

**Cost.** Such a request starts an epoch, also if the original has changed nothing.
