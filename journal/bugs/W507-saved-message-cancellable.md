# A saved message became cancellable

**Found.** A model that tested 0.4.0 cancelled an announcement that was `resending` after it had been saved, and that its readers
showed.

**Cause.** The cancellation tested the current state.

**Fix.** It is refused for a message that was ever saved, unless that is held, and so not sent anyway.

**Tests.** `message_that_was_once_saved_can_be_cancelled_only_while_it_is_held`.

**Cost.** A resend cannot be cancelled.
