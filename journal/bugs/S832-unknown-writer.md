# S832: a restored owner cannot tell a writer that it does not know

**Open. Found** by a model that reviewed the fix of [L826](L826-failing-seeds.md), of which this is the rest. The original has added a writer after the backup, and its snapshots have expired. That writer keeps its key until its epoch ends,
also after the restored owner has removed a member that has this key.

**Tried.** Each reply now has its sender's newest list, and any tagged list that names the writer causes its notice. That fails if no such list is read: no member has one, and the writer is absent or blocked before its reply is fetched.
A list of release 0.4.0 has no tag, so it causes the notice only if the writer is not blocked.

**Why not more.** Without any list or reply, the owner's state equals that of a run without this writer. It could only report each removal as pending for a whole epoch after a confirmation, which tells no writer.

**Test.** `removal_is_pending_while_a_writer_that_the_restored_owner_does_not_know_uses_an_earlier_key` is expected to fail.
