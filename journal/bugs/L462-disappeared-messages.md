# A message that had disappeared was forgotten too early

**Found.** Models that tested 0.4.0 found that it was not resent after its sender's restore, and that `send --wait` failed for it
(W466).

**Cause.** It was treated like one that the user has deleted, which no backup has and no command can name.

**Fix.** A small record keeps its state until an hour after its receipt. A backup has the sealed form of the messages with such a
record. `send --wait` asks for that state.

**Tests.** `message_that_has_disappeared_is_resent_after_a_restore_and_its_state_is_known`,
`timers_start_only_after_the_output_and_a_wait_outlasts_its_message`.

**Cost.** Such a backup and the recipient's key together reveal the message.
