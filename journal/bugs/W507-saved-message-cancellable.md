# A saved message became cancellable

**Found.** A model that tested 0.4.0 cancelled an announcement that was `resending` after it had been saved, and that its readers
showed.

**Cause.** The cancellation tested the current state.

**Fix.** It is refused for a message that was ever saved, unless that is held, and so not sent anyway. The announcement was
`resending` because one in the last lines of a page is sent twice. It now stays `saved` meanwhile.

**Tests.** `message_that_was_once_saved_can_be_cancelled_only_while_it_is_held`, `saved_announcement_keeps_its_state_without_a_fault`.

**Cost.** A resend cannot be cancelled.
