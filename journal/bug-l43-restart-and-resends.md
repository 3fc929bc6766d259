# L43: resends after a restart that loses rows

**Found by** models that read the code, and confirmed by another with unit tests.

## A blocked recipient

**Cause.** The restart's resend skipped blocked recipients for good, so after an unblocking the message waited for its timeout.

**Fix.** The resend stays pending until the recipient is not blocked.

**Test.** `resend_after_a_restart_follows_the_unblocking_of_its_recipient`.

## A deleted message: open

A sender that has deleted a delivered message cannot resend it, so it is lost if a restart discards its row or it expires unread. The
sender's next message shows the gap. `deleted_message_is_resent_after_a_restart_discards_its_row` is expected to fail.

No fix was built. The device may not keep the text, nor a ratchet message of a first chain, which its own keys decrypt. It may not publish
the same envelope twice. What remains is to seal a spare envelope at the deletion. That sends a text after its user has deleted it, and
the API promises that it does not.
