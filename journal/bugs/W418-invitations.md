# W418, L415, W518, L520: additions and invitations that did nothing

**Found** by models that tested release 0.4.0.

| symptom | cause | fix |
|---|---|---|
| Adding a member that had left or declined did nothing. | The owner still listed it. | The snapshot has the round of the repeated invitation. If the member had left, the owner starts a new membership. |
| Blocked strangers' invitations suppressed all others, and an owner's 33rd was ignored. | A full quota dropped the newest one. | The newest one displaces a hidden one, or one of the owner with the most. The quota is 256. |
| A former member's invitation was lost after the owner's long absence. | Its expiry counted as declining it. | It stays open. |
| A newcomer got no invitation with a retention of 9 rounds. | Newcomers were last, and each renewal queued the others again. | A further epoch overtakes no queued snapshot. |
| With 50 writers, replacing one made both read-only. | The writers were counted before the changes to read-only. | Those changes come first. |

A new membership for every repeated addition would replace the key, and hold other writers' texts. A model that tested this fix found that a member which
declined the repeated invitation never told the owner that it had left. It now does.

**Tests.** `repeated_addition_invites_a_member_that_has_left_whether_or_not_its_reply_is_on_its_way`, `invitations_of_a_blocked_or_flooding_stranger_suppress_no_other`,
`expired_invitation_of_a_former_member_stays_open`, `frequent_epochs_do_not_starve_the_invitation_of_a_newcomer`, `replacement_of_a_writer_at_the_limit_applies_both_roles`.

**Cost.** One cell for each repeated addition.
