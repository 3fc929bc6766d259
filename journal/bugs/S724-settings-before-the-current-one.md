# S724: a text missed a lifetime that was no longer the current one

**Found** by a model that checked its record of requests against the promises, on real processes.

**How it showed.** A contact's text from between two offline changes never disappeared.

**Cause.** Only the last change had its time confirmed, and only the current setting travelled with that flag.

**Fix.** Every change is confirmed. The first unsent message with an earlier one is sealed again with the flag, which also serves groups.

**Tests.** `text_between_two_offline_changes_has_the_first_lifetime_at_both_ends`, `group_text_between_two_offline_changes_has_the_first_lifetime`.

**Review.** Another model found no dependence on mail and no overflow.

**Cost.** None beyond that of [S726](S726-receipt-before-the-notice.md).
