# L150: a delivered message waited for an expired tombstone

**Found by** a model that tested the fix of [L131 and W132](l131-tombstones-before-sealed-resends.md) on processes, in 2 of 2 runs.

**How it showed.** A sender cancelled two long texts, sent a report later, and went offline. With a retention of 80 rounds, the recipient showed it after 100.

**Cause.** That fix kept a delivered tombstone at the end of the chain, where it held the floor of every later message after its row had expired.

**Fix.** That part is undone. W132's third case, a count of missing messages that is too high, is the lesser bug, and has [another fix](w132-cancelled-message-reported-as-missing.md).

**Test.** `message_does_not_wait_for_an_earlier_tombstone_that_has_expired` failed before.
