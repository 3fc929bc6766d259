# W532, W533, W535: finds in the new rules of groups

**Found** by a model that tested the fixes of S401 to S404 on real processes, and by the groups' model.

| id | symptom | cause | fix and test |
|---|---|---|---|
| W532 | A change of role undid a departure. | It counted as a repeated invitation. | It does not for a member that has joined. `departure_outlasts_a_change_of_role_and_a_repeated_invitation_that_is_declined` |
| W533 | A returning member got a false notice of loss. | It took an omission for a key that it had. | It ignores those. `returning_member_gets_no_omission_for_a_key_that_it_has` |
| W535 | A released text reported its original as missing. | The original kept its sequence number. | The last held texts are cancelled. `last_held_text_returns_its_sequence_number` |
