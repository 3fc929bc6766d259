# W833: a restored owner repeated a change to read-only that its original had undone

**Found** by a model that reviewed the fix of [L826](L826-failing-seeds.md), which made it likely: the owner now also gets the lists of earlier replies.

**Cause.** Each returned list could make a writer read-only, also if the owner had a later one.

**Fix.** Only the latest tagged list does, and a later one cancels a queued change.

**Test.** `restored_owner_takes_the_roles_from_the_latest_list_in_any_order`.

**Cost.** None.
