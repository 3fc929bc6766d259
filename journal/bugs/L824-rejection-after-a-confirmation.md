# L824: a member silently rejected a text after a confirmation

**Found** by the groups' model (seed 356405). The member knew an exclusion that the restored owner and the writer lacked. The writer used its old key just after the member's notice of that confirmation.

**Cause.** A rejection gave no notice, because the writer normally holds that text.

**Fix.** It gives one if the exclusion precedes a confirmation that lists the writer again.

**Test.** `member_is_told_of_a_text_that_it_rejects_for_an_exclusion_from_before_a_confirmation`.

**Cost.** The notice also comes if that writer does hold the text.
