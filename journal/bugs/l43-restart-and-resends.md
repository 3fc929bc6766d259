# L43: resends after a restart that loses rows

**Found by** models that read the code, and confirmed by another with unit tests.

## A blocked recipient

**Cause.** The restart's resend skipped blocked recipients for good, so after an unblocking the message waited for its timeout.

**Fix.** The resend stays pending until the recipient is not blocked.

**Test.** `resend_after_a_restart_follows_the_unblocking_of_its_recipient`.

## A recipient that was restored earlier

A model that tested the fixes lost a delivered message whose sender then deleted it. Its recipient had been restored before, but told
the sender only once a cell was undecryptable. Every contact's first message after a restore thus needed its sender to return.

**Failed attempt.** A restored client started a session with each accepted contact in that contact's next receipt slot. Another model then
showed that a trial run of a backup moved every contact to a session that the original lacks, so it was undone.

**Fix.** The restored client sends a session request instead, whose prekey every ratchet generates in advance. The original has that prekey
too. A request states no floor and is no answer, which avoids the other two regressions of the first attempt.

**Tests.** `restored_recipient_starts_a_session_before_a_cell_is_undecryptable`, which was expected to fail,
`trial_run_of_a_backup_leaves_the_sessions_of_the_original_usable`, `original_and_later_restores_decrypt_after_the_trial_run_of_a_stale_backup`
and `restored_client_requests_no_session_from_a_peer_that_is_unaccepted_blocked_or_without_a_session`.

**Cost.** Each such contact gets one cell after a restore, also one that was blocked after the backup, and resends its unconfirmed messages.
Whoever has a backup, its passphrase and the recorded cells reads what contacts send between the request and the next exchange. Once the
original has used the prekey and deleted a message of that conversation, another trial of the same backup makes that contact's next
message wait for a resend. A backup of release 0.2.0 has no such prekey. A model that tested the fix found that the
ratchets of an upgraded store had none either, so they now get one in the first round online
(`backup_after_the_first_round_of_an_upgraded_store_requests_a_session`).

**No fix exists** for a message that is encrypted before its sender has the request, if that sender never returns
(`message_that_precedes_the_request_of_a_restored_recipient_is_read_without_its_sender`). The [argument](l13-restored-ratchets.md#open)
is that of two restored ends.

## A deleted message

**How it showed.** A sender that had deleted a delivered message could not resend it. It was lost if a restart discarded its row, it expired
unread, or a restored recipient could not decrypt it. A model showed the last case on processes.

**Cause.** The device may not keep the text, nor a ratchet message of a first chain, which its own keys decrypt. It may not publish the same
envelope twice.

**Fix.** A deletion encrypts each saved message without a receipt from an ephemeral key to the recipient's message key, and keeps that. The
device cannot decrypt it. It is resent inside ordinary ratchet messages, so the recorded cells keep their forward secrecy, and it follows a
change of session. Its fragments are those of the text, so they complete a partly fetched message. A full one fits its cell with the ephemeral
key in place of the receipts. A message that was never saved is still not sent after its deletion, nor is a cancelled one.

A model that tested the first version lost a message that was deleted during its resend. Any message that was once saved is now sealed
(`delivered_message_that_is_deleted_during_its_resend_arrives`).

**Tests.** `deleted_message_is_resent_after_a_restart_discards_its_row`, which was expected to fail, and `store::tests::sealed_texts`.
`refused_mailbox_does_not_delay_the_message_after_a_lost_one` asserted that a deleted, saved message is lost, and now asserts that it
follows its successor.

**Cost.** Whoever unlocks the sender's device and also has the recipient's key reads such a message until it is erased: at its receipt, after about
three and a half retention periods or later if the client is offline, or when the contact is blocked or revoked. A silent contact gets two resends after a deletion, where it got none.
No later message waits for a deleted one, so it can be reported as missing and then shown late. Its resend does not count toward "safe to go
offline". A sender that is restored from a backup has no such copies.

## Later

[Backup keys](../backup-keys.md) have fixed the cases that this entry leaves open.
