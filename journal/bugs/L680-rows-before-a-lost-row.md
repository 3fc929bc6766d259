# L680: a row that no server has kept all earlier mail from being read

**Found by** a model that read the fix of [H430](h430-reading-waits-for-repair.md). Another reproduced it in the simulation.

**Cause.** A server answers a window only if it holds every row that the window spans. Windows therefore started after the lost row until it expired, and the earlier rows expired
first. A lost row among the newest 64 k stopped all reading until it had left those. A row is *lost* once fewer than k + t live servers hold it, which is beyond the tolerated faults.

**Fix.** With its entry into the polls, each server announces the rows that it has in no encoding. The leader names the lost ones in the manifest, and the attempt reads them as zeros.
Clients already regard zeros as no answer, so they keep the cell and poll it again. Nothing is erased or recorded, so servers that return bring the row back.

| risk | rule |
|---|---|
| A Byzantine leader hides rows from all clients. | A server refuses a manifest with a row that k + 2t live servers have not announced as absent. Fewer are no reply quorum. |
| A member of a group takes a lost line for an empty one, and misses a text or a removal. | The page's marker names the lost lines. They stay unread, and their expiry causes a notice. |
| Polls of that page starve the other pages of its column. | Lost lines have a low urgency. |
| A search confirms an incomplete page. | Only the marker 1 confirms one. An index page of legacy rows with a lost row is empty. |

| option | verdict |
|---|---|
| Windows that omit one range in their middle | Built. The headers exceeded their padding, and the rows between two gaps and the earlier pages stayed unread. |
| Voiding the row on the ledger | On paper. It is final, and t false reports leave rows with k to k + t holders undecidable. |
| Windows that alternate among the intact segments | On paper. It divides the rate of reading by their number. |

**Tests.** `mail_before_a_row_that_no_server_has_is_read` failed before. `mail_between_many_lost_rows_is_read_although_the_latest_is_recent`,
`mail_in_rows_that_only_absent_servers_hold_is_read_after_their_return` and `texts_beside_lost_lines_are_read_and_one_in_them_after_its_holders_return` fail if no row counts as lost.

The view test passes with 25 servers. Another model reviewed the change against the invariants, and had no objection.

**Cost.** One byte per entry into an attempt and per manifest, and about 8 for each range that a server lacks. Beyond 256 ranges, the rows between the closest lost ones read as zeros too.
A scan of a lost row counts toward its own age, so after its return it waits for the next scan of its level. A random page passes for a marked one with a probability of 2^-13, and then
needs a second reading like any other. A writer that has not read a lost line waits for it, as before, until it returns, expires, or a restart voids it.
