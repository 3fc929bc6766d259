# W794: `--mark-read --from` returned a group text in every call

**Found** by a model that tested the client on processes. Another writer's unread text preceded it.

**Cause.** A conversation stored only the position up to which it was read.

**Fix.** It also stores the read messages after that position, until the position passes them.

**Test.** `message_behind_an_unread_one_of_its_conversation_is_marked_as_read`.

**Cost.** One empty record for each such message.
