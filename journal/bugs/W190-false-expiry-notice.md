# W190: a block caused a false expiry notice

A language model wrote this entry.

**Cause.** A reset of the mailboxes leaves a gap in which every sender is a residual sender. The pages of a blocked sender get no poll, so
the gap stayed open until it expired. Its upper bound of expired cells then counted all unblocked residual senders, including those whose
pages were confirmed long before.

**Fix.** A gap removes a sender from its *unsearched* ones once confirmed pages have listed all of its lines, and counts only the others.

**Rejected.** Counting only the open senders would hide real losses, because a sender is also finished when its lines expire unread.

**Tests.** `block_causes_no_expiry_notice_after_a_reset_of_the_mailboxes`, and for the converse,
`lines_that_expire_unsearched_after_a_reset_of_the_mailboxes_cause_an_expiry_notice`.
