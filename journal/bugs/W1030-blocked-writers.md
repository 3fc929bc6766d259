# W1030: a blocked writer's group texts expire without a notice

**Found by** a model that used groups on processes, and by another that read the code. It is open.

**Cause.** No poll reads a blocked sender's cell, also if an entry of a group has named it. `GroupScan::record_extent` counts no loss for such a cell, as the backlog
counts none for direct mail. The promise that a member reads each text or is told of a loss has no such exception.

**Not tried.** Counting the loss would let a blocked writer raise the notice again with every text. A notice at the unblocking needs a stored flag for each writer.

**Test.** `member_is_told_if_the_text_of_a_blocked_writer_has_expired`, which is expected to fail.

## Related faults that were fixed

| fault | fix | test |
|---|---|---|
| Such a cell kept a closed group's keys, and "Stay online", for a retention period. | It no longer counts as a pending text. | `unread_texts_of_a_blocked_writer_do_not_delay_the_end_of_a_closing` |
| After a short absence or an acceptance, the status said "safe to go offline" before a group's waiting texts were read. It exempted the newest 36 lines, and ignored a key that was not polled yet. | A scan records the line at which the client came online or began to read. No poll depends on it. | `reading_is_complete_only_after_the_group_texts_from_before_a_return_or_an_acceptance` |
| The reply with a partition counted as a check of the mailbox. | Only the total does. | `reply_with_only_a_partition_leaves_the_mailbox_unchecked` |
