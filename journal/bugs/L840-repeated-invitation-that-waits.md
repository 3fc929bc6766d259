# L840: a member that had left missed the texts after its repeated invitation silently

**Found** by a model that tested the fix of [L835](L835-addition-that-waits.md) on processes. The owner was stopped, and had not read the departure, when its user added that member again.

**Cause.** That fix took the time of such a membership for unknown, so only the texts of the last three rounds were reported.

**Fix.** It dates from the repeated request, if the owner knows of one. A reviewing model found that a second request moved that time forward, and that one of a backup dated a later return.
The first waiting request now counts, and one of a backup only if that had yet to send it (`return_dates_from_an_invitation_that_a_backup_has_yet_to_repeat`, not run without that change).

**Test.** `member_that_has_left_is_told_only_of_a_text_that_follows_its_repeated_invitation` fails without `DateReturnByRequest`. `membership_dates_from_the_first_of_two_waiting_requests` and
`return_does_not_date_from_an_invitation_that_a_backup_has_repeated` failed on the first fix. The finder's script passes.

**Cost.** If the original has sent that invitation, a later return can get a needless notice.
