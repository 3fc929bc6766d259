# Finding cells after a mailbox overflows

## Problem

A mailbox is 512 power sums, so it names at most 511 new cells. A client that was away for more kept its snapshot, and
never read again. It needs the tags of the rows that it missed, and nothing on the wire may show that it does.

## Where the tags are

The first two options were rejected on paper. Z is the number of columns.

| option | verdict |
|---|---|
| Each row reserves one cell, at a public column, for the tags of recent rows | A real cell is never in that column. An online client polls the newest row, so it names that column with probability 5/255 when it has a cell, and 6/256 when it has none. The padding would also have to count modulo Z - 1, and the ledger to carry tags. |
| Whole rows that repeat one page in every column | No leak, but 25% more rows at Z = 256, and 180% more at 2,048. |
| **One page per column and 512 rows, derived during the scan** | No storage, repair, ledger state or opening. |

A lane of the dropbox code is a column. The first elements of a server's shares of 512 rows are therefore its code share
of "the tags of each column in those rows". Each window gets a 76th line with these pages, and a poll selects one with
its secret digits. The cost is one digit element in 151, and 1.3% more multiplications in the scan of a full window.

A tag is a PRF of the pair's key and the submission round. Trying every round of a month for 5,000 senders would match
10% of all tags by chance. So publishing overwrites the spare last element of each body with a stamp of the row's rounds,
and pages list it beside the tag. About 0.0006 cells per row and stamped round then match by chance. One PRF stream gives
the tags of 256 rounds, because a page takes 2.6 million of them at 5,000 senders. Searching such a page took 6 ms.

## The search

On an overflow the client advances its snapshot at once, so newer mail is fetched as usual. It keeps the rows and the
difference of the power sums as a gap. Whenever a dummy poll draws a column with an unread page, it reads that page.

The cells that a page reveals are all in that page's column. Polling them at once would repeat the column, so they are
withheld until the search ends, and cannot be confirmed by decrypting them. The client instead subtracts all candidates
from the power sums and solves for both the missing and the false ones, as in set reconciliation. That works while they
number at most 511 together. It tries only when the unread columns are expected to hold at most 384 cells. Trying earlier
would make the time of success depend on the cells' columns.

| case | how the search ends |
|---|---|
| Only mail | The sums decode. Most pages are read once, and the others never. |
| Over 511 junk or expired cells | The sums never decode. The search ends when each page has been read twice with the same content, and yields the tagged cells. Junk without a valid tag is never polled. |
| The mailboxes were reset | The same, for the rows between the snapshot and the reset. |

## Cost

Rounds from the return, in a model of the dropbox with 20 false tags and one seed
(`cargo test -p qpost-client overflowed_mailbox -- --nocapture`):

| columns | rows missed | cells | search | search and polls | polls alone, at 6 per round |
|---|---|---|---|---|---|
| 16 | 400 | 5,000 | 8 | 1,084 | 834 |
| 256 | 400 | 600 | 19 | 119 | 100 |
| 256 | 400 | 5,000 | 109 | 964 | 834 |
| 256 | 2,500 | 600 | 172 | 272 | 100 |
| 256 | 2,500 | 5,000 | 346 | 1,183 | 834 |
| 256 | 10,000 | 5,000 | 1,282 | 4,480 | 834 |

The last case is slow because of the public schedule of windows: an absence reserves at most 512 rounds for an archive
window, and after them one round in 8 visits the archive. Pages with one stamp for several rows would shorten a search by
up to half, at the price of more false tags.

With the real servers in the simulation (10 servers, 16 columns), a recipient read 5,000 messages from 200 senders in order,
6 to about 1,080 rounds after its return, and after every server had restarted. After an absence of 5,420 rounds, it read the first of
600 messages from an archive window in 62 rounds; that run was stopped after the first hundred. Both runs still used
distinct columns within a fetch.
