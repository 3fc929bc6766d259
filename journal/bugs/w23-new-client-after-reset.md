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

**Failed attempt.** A client without a reply from before the reset skipped the search. The new client of that test then had no `overflow`. But one
that had joined earlier and left before its first reply lost its mail, as
`client_without_a_reply_before_a_reset_of_the_mailboxes_finds_its_earlier_mail` shows.

**No safe fix exists for an earlier invitation.** Take a copy of a client's directory from before its first run, which joins after the reset. In one
history the original never ran. In the other it joined, a restart discarded the join, and a contact wrote to it before the reset. The copy's files
are the same in both, and so is the ledger, because no address is opened. Only the search separates them.

**After a reset by 0.2.0,** the same holds for a client that joined before the activation, because the ledger has no time of a join. For later ones the
ledger could record the directory's length at the activation, if no restart was without a vote. That was not built. The case ends one retention
period after the reset.

## With the sender table

The search remains, but a client without evidence of earlier mail no longer reports it, and reads strangers' pages only in place of dummies. The
search of a contact ends with that contact's pages. The test is
`client_that_joins_after_a_reset_of_the_mailboxes_reports_no_search_and_ends_that_of_a_contact`.
