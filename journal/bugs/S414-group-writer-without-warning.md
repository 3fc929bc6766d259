# S414: group texts of a revoked device or a changed key had no warning in `search` and the API

**Found** by a model that tested release 0.4.0.

**Cause.** Both warnings came from the card of the conversation, which is the group's, and the stored flag is that of the text's arrival.

**Fix.** The client's listings mark each group text from its writer's current card: `is_sender_revoked`, and `is_key_changed` of its `author`.
The line of a forward had the same omission, and now names a changed key too.

**Test.** `group_text_shows_a_later_revocation_and_a_changed_key_of_its_writer`.

**Cost.** A listing loads the card of each writer in it.
