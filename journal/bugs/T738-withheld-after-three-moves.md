# T738: a text waited for the parts of a duplicate

**Found** by seed 903075 of `generate_with_moves`, the only failure among 10,000 new ones. The client was wrong, and the model right.

**How it showed.** A moved client released a long text whose first copy arrived too. One part of the released copy expired unread. The recipient had shown every earlier text, but withheld
the next one until that part was resent.

**Cause.** The duplicate had its turn only once it was complete, although the recipient drops its parts.

**Fix.** A duplicate of a shown message is complete with its header. Without that, its successor must still wait, because only the header names what precedes it.

**Elsewhere.** The receivers of a group's texts share that code, and are unchanged. A writer's floor passes each delivered text, so nothing waits there for an expired part.

**Tests.** `text_does_not_wait_for_the_other_parts_of_a_released_duplicate` and `no_text_is_withheld_needlessly_after_three_moves` failed without the fix.

**Review.** Another model read the change, and found no fault.

**Cost.** None.
