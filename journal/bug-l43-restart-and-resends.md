# L43: resends after a restart that loses rows

**Found by** models that read the code, and confirmed by another with unit tests.

## A blocked recipient

**Cause.** The restart's resend skipped blocked recipients for good, so after an unblocking the message waited for its timeout.

**Fix.** The resend stays pending until the recipient is not blocked.

**Test.** `resend_after_a_restart_follows_the_unblocking_of_its_recipient`.

## A recipient that was restored earlier

A model that tested the fixes lost a delivered message whose sender then deleted it. Its recipient had been restored long before, but
told the sender only once a cell was undecryptable. A restored client now starts a session with each accepted contact in that contact's
next receipt slot (`restored_recipient_starts_a_session_before_a_cell_is_undecryptable`). That costs one cell per contact, which shows the
contact the restore. A message from before the sender has read that cell is still exposed.

## A deleted message: open

A sender that has deleted a delivered message cannot resend it, so it is lost if a restart discards its row, it expires unread, or a
restored recipient cannot decrypt it. The sender's next message shows the gap. `deleted_message_is_resent_after_a_restart_discards_its_row` is expected to fail.

No fix was built. The device may not keep the text, nor a ratchet message of a first chain, which its own keys decrypt. It may not publish
the same envelope twice. What remains is to seal a spare envelope at the deletion. That sends a text after its user has deleted it, and
the API promises that it does not.
