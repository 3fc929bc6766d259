# L840: a member that had left missed the texts after its repeated invitation silently

**Found** by a model that tested the fix of [L835](L835-addition-that-waits.md) on processes. The owner was stopped, and had not read the departure, when its user added that member again.

**Cause.** That fix took the time of such a membership for unknown, so only the texts of the last three rounds were reported.

**Fix.** It dates from the repeated request, if the owner knows of one.

**Test.** `member_that_has_left_is_told_only_of_a_text_that_follows_its_repeated_invitation` fails without `DateReturnByRequest`.

**Cost.** None.
