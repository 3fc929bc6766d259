# L725: a text that was erased after its sender's restore was never resent

**Found** by a model that tested the programs. A delivered text disappeared on its sender's new device, and its cell expired. Its recipient never got it,
and the outbox said that all was delivered.

**Cause.** A backup has no sealed form of a message that still has its text, and the restored client sealed it only for a resend. A disappearance or a deletion
before that left nothing to send. A store from release 0.3.0 or earlier had the same gap.

**Fix.** A message that is still sent after its erasure is sealed first.

**Tests.** `delivered_message_that_is_erased_after_a_restore_is_resent`, for texts and files, timers and deletions. The model excused the loss of every deleted
text of a restored sender. It now does so only if the restored backup or copy had that deletion.

**Cost.** None.
