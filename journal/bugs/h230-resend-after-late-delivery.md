# H230: a resend after a late delivery

A model found this with the lab's checker: 2 of 3,280 messages in `sleep-turns` on 100 real servers. A model fixed it.

**Cause.** A change of turn strands a saved submission, and its sender is told to resend. When the key holders return, the first submission is
delivered after all. The worker had forgotten it, so if the resend had meanwhile failed too, the sender sent the message a third time.

**Fix.** The worker stores up to 32 lost submissions per mailbox, and looks for their cell identifiers in each confirmation, before it applies the other outcomes.
A message records which of its parts were in a saved submission that failed, and accepts the delivery of that submission. Every other reason to send it again
clears the record: after a session request, a rollback, a new sealing or a restore, the earlier cell is useless.

| rejected | reason |
|---|---|
| Excusing such resends in the checker | That weakens it. |
| Matching parts by their keys, without the record in the message | A late cell of an earlier session would end the resend that its recipient has requested. |
| Accepting unsaved submissions | A dummy may have replaced the cell, under the same identifier. |
| The same for groups | They have no receipts, so a late cell that a member has missed would never be repeated. |
