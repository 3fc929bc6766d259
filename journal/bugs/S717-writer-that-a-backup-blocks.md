# S717: a restored owner did not stop a writer that its backup blocked

**Found** by the groups' model (seed 343822). The original had unblocked and added a client. After the confirmation, that went on writing under its old key, which a removed member had.

**Cause.** A blocked client gets the notice of its removal only if the owner knows an exclusion of it. A member's list recorded none.

**Fix.** Each omitted writer of such a list counts as excluded.

**Test.** `restored_owner_tells_a_writer_that_its_backup_blocks_and_its_original_has_added`.

**Cost.** None.
