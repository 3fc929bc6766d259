# L72: a restored sender's repeat hid later mail, or showed an empty message

**Found by** a model that tested the fixes after 0.2.0, on processes. Release 0.2.0 passed its script.

**How it showed.** A backup had three queued messages, and the original cancelled the second before it left. After a restore, a recipient with a
backlog showed an extra empty message, or none of that sender's later ones.

**Cause.** The original had sent the third message under a lower sequence number. The recipient recognized a waiting message only if its
repeat had the same or a lower number, so it waited for two messages that shared their fragments.

**Fix.** A waiting message is found by its identifier alone.

**Test.** `message_that_a_restored_sender_repeats_under_a_higher_sequence_number_is_shown_once`.

**Cost.** Each fragment is compared with all waiting messages of its sender.
