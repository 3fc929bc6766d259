# W305: a new member misses texts that follow its addition

Found by a model that tested the promises with the lab. It is not fixed.

**Cause.** A writer uses the old key until its own snapshot is delivered, about one round for each writer after `group add`. The owner invites the newcomer
after the writers, so a text from after the invitation has the new key. The lab's checker expects every text from the command on.

**Not tried.** A writer that learns of an epoch with a newcomer could repeat the texts that it has submitted since that epoch's first round. It must go by the
round: a row count of a late confirmation would give the newcomer a text from before its addition.
