# W159: tombstones counted as undelivered messages

**Found by** a model that tested the fix of [W132](w132-cancelled-message-reported-as-missing.md) on processes. After six cancellations, one new text gave an
`undelivered_message_count` of 7. Before that fix it gave 2.

**Cause.** Each tombstone for which a successor waits was counted, so that the client would not say that it is safe to go offline.

**Fix.** Tombstones only keep the count from being 0.

**Test.** `tombstones_do_not_add_to_the_count_of_undelivered_messages` failed before.

**Cost.** None.
