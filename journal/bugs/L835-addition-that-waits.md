# L835: a newcomer whose addition had waited missed texts silently

**Found** by a model that tested on processes. With 50 writers, the seventh addition in a row waits for earlier snapshots ([S500](S500-many-epochs.md)). Its newcomer was not told of the texts of that time.

**Cause.** Writers and the owner reported only the texts of the last three rounds before the epoch of an addition. An owner that is offline delays that epoch too.

**Fix.** They report each text that follows the time of the request, and the owner does so while the addition waits. The three rounds apply only if that time is unknown. [L840](L840-repeated-invitation-that-waits.md) has that of a member that has left and returned.

**Tests.** `newcomer_whose_addition_has_waited_is_told_only_of_a_text_that_follows_the_request` failed before. `returning_member_gets_no_omission_for_a_text_from_long_before_its_return` guards the fix.

The finder's script passes.

**Cost.** One cell of each writer that has written during the wait. A clock that is wrong by some time can cause a needless notice for the texts of that time.

**Review.** Another model read the change, and found no fault.
