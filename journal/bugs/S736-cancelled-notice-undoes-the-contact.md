# S736: a cancellation undid the contact's change

**Found** by a model that tested the fix of [L730](L730-cancelled-lifetime.md).

**How it showed.** Cancelling the notice of a lifetime also undid the contact's concurrent change.

**Cause.** It returned to the setting from before the cancelled change.

**Fix.** It returns to the latest setting that a message has had.

**Test.** `cancellation_of_a_notice_keeps_the_concurrent_change_of_the_contact`.

**Cost.** None.
