# H191: the worker of a client with many mailboxes fell behind

Found and fixed by models.

**How it showed.** A client with 120 mailboxes ran for about a minute with rounds of 2 s, on a loaded machine. It then took over 90 s to stop, because a
stop waits for the worker's queue.

**Cause.** The cell of each mailbox stored the pending submissions and the 1,254 sums of *all* mailboxes, and so did each reply with mail. A round's
writes were quadratic in the number of mailboxes.

**Fix.** A cell stores only the submissions that have changed. The sums of each further mailbox have their own record, which is written only when they
change. The first mailbox keeps its sums in the backlog, so most clients have no further record. Batching jobs in one transaction was not built: it hides
the quadratic work, and lets a slow reply delay a cell.

| mailboxes | bytes written per mailbox and round, with all sums in each write | now |
|---|---|---|
| 2 | 58,510 | 43,620 |
| 10 | 214,687 | 35,184 |

The test is `writes_per_mailbox_grow_by_under_half_with_five_times_the_mailboxes`.

## Unconfirmed messages

Each cell and each outcome also read and wrote all unconfirmed messages of its conversation, and their encapsulated keys. A message in the same settled
state as its predecessor now has its own record, and frequent events load only the neighbors of the others. The state machine is unchanged, since such a
message affects none of its results. Cancellations, timeouts, gaps, requests and rollbacks still load all.

One round with a new message, a cell and a receipt allocates 8 MB with 1,000 unconfirmed messages, 11 MB with 4,000, and 15 MB with 16,000. The rest of
the growth is probably the database's. With all messages in the conversation's record, the first two were 74 and 97 MB.

**What failed.** The first version loaded no neighbors for events that change no outgoing message. It then compared a message with one that was not its
predecessor. The model's new check of the stored messages found that in seed 8.
