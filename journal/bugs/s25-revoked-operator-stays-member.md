# S25: a revoked operator's server stayed a member

**Found by** a model, on real processes. An old copy of the organizer's directory revoked an operator. A slot that the copy lacked had joined, and
served all of the next 70 rounds.

**Cause.** `RevokeOperatorKey` only refused later admissions.

**Fix.** It also revokes each member of that grant, under the limits of any other removal. It counts as in effect only once none is left, and
can be applied again until then.

**Test.** `old_copy_of_the_directory_removes_a_later_slot_that_has_joined`.
