# L46: further mailboxes did not join again after a rollback

**Found by** a model, on processes. After a restart had discarded the join of a client with four mailboxes, only the first joined
again, and mail to the others stayed unread.

**Cause.** An admitted mailbox presents only its identifier, which the servers no longer knew. Only the synchronizer returned to the
full admission, and it runs for the first mailbox.

**Fix.** Each mailbox presents its admission whenever its committee has given no status, until a submission is saved.

**Test.** `every_mailbox_joins_again_after_a_restart_has_discarded_its_admission`.

**Cost.** About 300 bytes per connection during an outage.
