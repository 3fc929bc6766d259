# L714: a member that was added again was not told of an omitted text

**Found** by the groups' model (seed 331834). The text had followed the member's first addition under the old key, and the member read that report only after its second.

**Cause.** It compared each report with the time of its latest addition.

**Fix.** It keeps the time of each membership, and takes the first that follows the text's epoch.

**Test.** `member_that_was_added_again_is_told_of_a_text_that_has_omitted_its_earlier_membership`.

**Cost.** Up to 64 stored times for each group.
