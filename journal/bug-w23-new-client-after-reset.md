# W23: a new client searches the rows before a reset of the mailboxes

**Found by** a model that read the code, and confirmed by another in the model of the schedule. **It is open, and no fix was built.**

A client that joins after a reset cannot tell itself from one that joined before it and never got a reply. It therefore searches all
earlier rows. In a full dropbox that lasts until they expire, and its status says `overflow` meanwhile. It reads new mail as usual, but a
message behind a gap waits for its timeout.

A fix needs the row count at the client's admission, authenticated by the mailbox reply.
`client_that_joins_after_a_reset_of_the_mailboxes_ends_its_search_within_a_day` is expected to fail.
