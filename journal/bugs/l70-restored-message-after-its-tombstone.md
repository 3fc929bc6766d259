# L70: a restored message was confirmed, but never shown

**Found by** a model that tested the fixes after 0.2.0, on processes. Release 0.2.0 showed the message.

**How it showed.** A backup had a queued message. The original cancelled it after its first part, and wrote another. The restored client sent
all of it, and showed it as `read`. The recipient showed neither it nor a gap.

**Cause.** The recipient had read the message's tombstone, and confirmed the text as a repeat.

**Fix.** A sender submits no text after its tombstone unless it has been restored. The recipient therefore stores the tombstone's round, and
reads a text of a later round. An earlier receipt, which covers the tombstone, would still have confirmed the text before it was sent. A
restored client therefore ignores a contact's receipts until the backup's messages to it are delivered. That also covers a message
that the original cancelled before it left, whose successor took its sequence number, as the same model found.

**Tests.** `restored_message_is_shown_before_it_is_confirmed_although_the_original_has_cancelled_it` and
`restored_message_replaces_its_tombstone_that_waits_for_a_predecessor`, and for the second case
`receipt_does_not_confirm_a_restored_message_whose_sequence_number_has_passed_to_its_successor`.

Another model showed that the first version missed a message whose first parts were saved in the backup. The tombstone had erased those at
the recipient. A restore now queues all parts of each unsaved message
(`partly_saved_message_of_a_backup_is_shown_although_the_original_has_cancelled_it`).

**Cost.** A restored client sends the backup's unsent messages whole, even if a receipt for them is waiting. The recipient stores one more record
per tombstone. A plain copy of the directory cannot be detected, so it can still take such an earlier receipt for its own, or send only the
last parts of a cancelled message until its timeout.
