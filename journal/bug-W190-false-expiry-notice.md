# W190: a block causes a false expiry notice

A language model wrote this entry. The cause follows from reading the code, and no fix has been tried.

A reset of the mailboxes leaves a gap in which every sender is a residual sender. The pages of a blocked sender get no poll, so
the gap stays open until it expires. `Gap::count_expired_cells` then computes its upper bound from all unblocked residual
senders, including those whose pages were confirmed long before.

Counting only the open senders is no fix: `Gap::clip_lines` also finishes senders whose lines have expired unread, so real
losses would go unreported. The gap must record which senders were confirmed before any of their lines expired.
