# L1050: closing a group lost its delivered texts

**Seen.** The owner was stopped while a member delivered three texts. It started, closed the group at once, and never showed them. Nobody was told.

**Cause.** A closing set the owner's membership to `Left`, which deleted its scan and its notice of loss. The closing epoch then erased its keys. A
restored owner did the same when it read the closing snapshot of its original.

**Fix.** An owner goes on scanning after the closing. It erases the keys once every line from before the closing epoch has two equal readings, and its
own snapshots and the named cells are read. A line that expires first gives the notice of loss. `group show` and the page say that it is still searching.

The other ends of a membership:

| end | reading |
|---|---|
| A removal, or a closing by the owner | Already continued for a member. It now has a test. |
| A member leaves | Ends at once, because the user asks for the keys to be erased. The page says so beforehand, and the command in its help and its output. |
| An invitation is withdrawn before its acceptance | Has never started. |

**Tests.** `owner_reads_the_delivered_texts_after_its_closing_and_then_erases_the_keys`,
`restored_owner_reads_the_delivered_texts_of_a_group_that_its_original_has_closed` and `owner_is_told_if_a_text_expires_unread_after_its_closing`.
All three fail if `is_reading_after_closing` returns `false`.
