# L43: resends after a restart that loses rows

**Found by** models that read the code, and confirmed by another with unit tests.

## A blocked recipient

**Cause.** The restart's resend skipped blocked recipients for good, so after an unblocking the message waited for its timeout.

**Fix.** The resend stays pending until the recipient is not blocked.

**Test.** `resend_after_a_restart_follows_the_unblocking_of_its_recipient`.

## A recipient that was restored earlier: open

A model that tested the fixes lost a delivered message whose sender then deleted it. Its recipient had been restored before, but tells
the sender only once a cell is undecryptable. `restored_recipient_starts_a_session_before_a_cell_is_undecryptable` is expected to fail.

**Failed attempt.** A restored client started a session with each accepted contact in that contact's next receipt slot. That passed the
test, but not the case on processes, whose sender writes before the slot. Another model then showed that a trial run of a backup moved
every contact to a session that the original lacks, so it was undone
(`trial_run_of_a_backup_leaves_the_sessions_of_the_original_usable`). The original would have to detect the copy's earlier
submissions, and start sessions again.

## A deleted message: open

A sender that has deleted a delivered message cannot resend it, so it is lost if a restart discards its row, it expires unread, or a
restored recipient cannot decrypt it. The sender's next message shows the gap. `deleted_message_is_resent_after_a_restart_discards_its_row` is expected to fail.

No fix was built. The device may not keep the text, nor a ratchet message of a first chain, which its own keys decrypt. It may not publish
the same envelope twice. What remains is to seal a spare envelope at the deletion. That sends a text after its user has deleted it, and
the API promises that it does not.
