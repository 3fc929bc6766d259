# W7: wrong counts of missing and expired mail

**Found by** three models that tested release 0.2.0.

| wrong answer | cause | fix |
|---|---|---|
| `missing_count` included cancelled messages. | They used up sequence numbers. | The successors of a message that cannot have left take its number. |
| It included messages that had been read. | A late message lowered the next expected number. | Only a newer identifier lowers it. |
| A new client reported expired mail. | Its search of the rows before a reset counted as one cell. | The search of a mailbox that was never read counts as none. |

**Tests.** `missing_count_omits_cancelled_and_read_messages` and
`only_a_mailbox_that_was_read_before_a_reset_reports_the_expiry_of_its_search`.

**Cost.** A mailbox that was first read after a reset does not count earlier mail that expires during the search. A tombstone that
expires still counts as missing. After a reset nobody has the number of cells, and after an overflow it is exact only once the search
has ended or expired, so the count remains a lower bound.

## During the search after an overflow

The client knows the number of cells in the searched rows, but not how many lie in the expired ones. Those can no longer be read, and
the power sums do not decode, so only the rest of the search shows it. The status counted one cell meanwhile. It now states a range,
such as "1 to 600 cells expired unread" (`possibly_expired_cell_count`).

`cells_of_an_overflow_are_counted_as_possibly_expired_as_soon_as_their_rows_expire` checks both bounds before, during and after.

`cells_of_an_overflow_are_counted_as_soon_as_their_rows_expire` demands the exact number at once, and is expected to fail.

**No client can have that number.** A mailbox has 512 elements of 31 bits, and thus under 2^15,872 values. Take an absence of 16,000 commits, and
one position in each. They have over 2^15,992 subsets of 8,000, so two of those give the same mailbox. At the first commit in which the two differ,
their numbers of cells up to that commit differ. A client that returns when exactly those commits have expired has the same reply in both cases,
and only its search of the retained rows separates them.

The same count applies to any other format: an exact answer needs about a bit per mailbox and commit of an absence, and absences have no bound.
The range is thus all that a mailbox of a fixed size can guarantee.

## With the sender table

Mailboxes no longer hold a count of cells. An overflow's range now follows from the senders that have a residual and their expired lines, and the
test of an exact number is removed. `range_of_expired_cells_has_the_true_number_throughout_an_overflow` replaces both tests. By the argument above,
a range is the specified result.
