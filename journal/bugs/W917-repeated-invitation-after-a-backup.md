# W917: a restored owner removes a member that was invited again

**Found by** a model that tested on processes, in 6 of 6 runs. It is open, and no fix was tried.

**How it showed.** A member left, and the owner added it again before reading that. The member accepted. The owner was then restored from an earlier backup, and removed it.

**Cause.** No snapshot of the owner has the repeated invitation until it has read the reply `Left`. The restored owner therefore queues a departure, which the reply `Returned` does not undo.

**Test.** `restored_owner_keeps_a_member_that_has_accepted_a_repeated_invitation` is expected to fail.
