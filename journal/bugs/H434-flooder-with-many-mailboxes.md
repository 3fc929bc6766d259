# H434: a client with many mailboxes delayed single messages, and was not named

**Found** by a model that tested release 0.4.0. Behind 255 cells from 140 mailboxes, one text was unread after 17 rounds.

**Cause.** Classes and floods were counted by sending mailbox, and such a burst has one to three cells of each.

**Fix.** Both count by the client that the directory shows as the mailbox's owner. The backlog keeps the owners of its recent senders in memory.

**Test.** `client_with_140_mailboxes_delays_no_single_message_and_is_named`.

**Cost.** One or two verified admissions for each new sender, for at most 256 senders per round. All mail of one client now shares a class.
