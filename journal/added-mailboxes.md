# More mailboxes for a client that has joined

A model designed and built this, and another reviewed it. The count was fixed by the invitation, so a busy editor needed a revocation and a new identity.

| option | result |
|---|---|
| Further grants under the old invitation key | Rejected. A used invitation stays in mailboxes and spreadsheets. With it, a server that sees the new grant joins first with its own message key, and takes over the name. |
| A token with a new one-time key, which the client stores | Rejected. It is as secret as an invitation. A backup from before it lacks the mailboxes, to which senders would address most mail. |
| The organizer signs complete admissions, and the client finds them in the directory | **Built.** Nothing secret travels, and every copy of the client learns them. The organizer is offline, so it needs the client's public admission as a request. |

The first draft bound a mailbox to its owner by the name alone. An existing test showed why that is too weak: the holder of another invitation with that name
could attach a mailbox. The grant now names the organizer's key, and the ledger also checks the owner, since two such grants could swap their signed keys.

Restarting the session for a new mailbox was simpler than starting a task. But a restart waits for the worker, so its time would depend on the mail.

An old copy of the organizer's directory revokes only the identifiers that it knows. The ledger therefore derives the revocation of an added mailbox from its owner's.
