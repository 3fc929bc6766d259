# W21: a restored client said that a sent message will not arrive

**Found by** a model that tested the fixes after 0.2.0, on processes.

**Cause.** A message that is queued in a backup is queued in the restored client, although the original may have sent it.

**Fix.** A restore records the backup's last outbox identifier. A message up to it is cancelled like one that may have left: the result is
`may_arrive`, and a tombstone replaces it. A plain copy of the directory cannot be detected.

**Test.** `message_that_was_queued_in_a_backup_may_arrive_after_its_cancellation`.
