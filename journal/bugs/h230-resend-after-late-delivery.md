# H230: a resend after a late delivery

A model found this with the lab's checker: 2 of 3,280 messages in `sleep-turns` on 100 real servers.

A change of turn strands a saved submission, and its sender is told to resend. When the key holders return, the first submission is
delivered after all. If the resend has meanwhile failed too, the sender sends the message a third time. That wastes one cell.

A confirmation lists the latest 32 committed submissions with their cell identifiers, so the sender could know. But its worker forgets a
submission once that is reported as lost. A fix keeps up to 32 of those, and lets a conversation accept a delivery after a failure.

Excusing such resends in the checker was rejected, because that weakens it.
