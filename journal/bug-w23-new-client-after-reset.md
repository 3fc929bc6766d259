# W23: a new client searched the rows before a reset of the mailboxes

**Found by** a model that read the code, and confirmed by another in the model of the schedule.

**How it showed.** A client that joined after a reset showed `overflow` until it had searched all earlier rows, or they had expired. A message
behind a gap waited for its timeout meanwhile.

**Cause.** The client could not tell itself from one that had joined before the reset, and never got a reply.

**Fix.** The ledger records the length of the directory at a reset. The authenticated mailbox reply tells a later client that its mailbox
holds all of its cells. A client that was invited before an earlier restart without a vote still searches: that restart may have discarded
its first join, and its contacts may have written to it since.

**Test.** `client_that_joins_after_a_reset_of_the_mailboxes_searches_no_earlier_row`, with real servers, allows no round of `overflow`.

**Cost.** One bit per mailbox reply.

**Open.** Those clients still search, and so do new ones after a reset by a release up to 0.2.0, which has no record.
`client_that_joins_after_a_reset_of_the_mailboxes_ends_its_search_within_a_day` shows that search, and is expected to fail.
