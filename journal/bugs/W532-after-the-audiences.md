# W532 to W535, S530, L531: finds in the new rules of groups

**Found** by a model that tested the fixes of S401 to S404 on real processes, and by the groups' model.

| id | symptom | cause | fix and test |
|---|---|---|---|
| W532 | A change of role undid a departure. | It counted as a repeated invitation. | It does not for a member that has joined. `departure_outlasts_a_change_of_role_and_a_repeated_invitation_that_is_declined` |
| W533 | A returning member got a false notice of loss. | It took an omission for a key that it had. | It ignores those. `returning_member_gets_no_omission_for_a_key_that_it_has` |
| W535 | A released text reported its original as missing. | The original kept its sequence number. | The last held texts are cancelled. `last_held_text_returns_its_sequence_number` |

These are open, each with a test that is expected to fail. None has had an attempt.

| id | symptom | cause | possible fix |
|---|---|---|---|
| W534 | A text that all have read is held, if its writer was offline from `saved` until its exclusion. | A confirmation states no row of the cell. | The writer reads its own entry in the sender table. |
| S530 | A writer that is absent from its revocation to its reinstatement uses its old key until the owner is online. | No cell may be sent to a revoked client. | The downloaded orders name its reinstatement, which could count like a revocation that it has seen. |
| L531 | A restored owner that lacks its own latest snapshot continues with an older list. A removed member then reads later texts, an omitted writer keeps using its key, or a member is removed. | Only the owner's snapshots to itself have the list. | Members state their newest list in their replies, and the owner keeps the intersection. |
