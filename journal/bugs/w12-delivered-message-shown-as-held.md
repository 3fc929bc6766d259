# W12: a delivered message was shown as held and not sent

**Found by** a model that tested the revocation of a recipient that had sent no receipt.

**Cause.** The resend timeout queued the message again, although nothing may be sent to that recipient.

**Fix.** Timeouts skip a contact that is revoked, replaced or blocked. They apply again after an unblock.

**Test.** `delivered_message_to_a_revoked_peer_stays_delivered`.

**Cost.** While such a message is overdue, the client opens the directory once more per round.
