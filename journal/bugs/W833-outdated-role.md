# W833: a restored owner repeated a change to read-only that its original had undone

**Found** by a model that reviewed the fix of [L826](L826-failing-seeds.md), which made it likely: the owner now also gets the lists of earlier replies.

**Cause.** Each returned list could make a writer read-only, also if the owner had a later one.

**Fix.** A later tagged list with that writer cancels the change, unless a confirmation lies between the two. Each list states its latest confirmation for that.
The first fix took any later list. A reviewing model showed that the list of an earlier restored owner then undid a change which nobody had undone. It also showed that a promotion cancelled a later change, or one of the user, that had had no effect of its own. Those now raise the epoch of the queued change.

**Tests.** `restored_owner_takes_the_roles_from_the_latest_list_in_any_order`, `list_of_an_earlier_restored_owner_cancels_no_change_to_read_only`, `promotion_cancels_neither_a_later_change_to_read_only_nor_one_of_the_user`. None was run without its fix.

**Not covered.** If the later list arrives only after an epoch has applied the change, the member stays read-only until the user adds it again. That needs a user who has continued without that reply. No list gives anybody a right.

**Cost.** None.
