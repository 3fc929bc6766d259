# H431: the return of absent servers stopped all reading

**Found by** a model that tested real processes. In a network that had grown from 19 to 20 servers, mail took 3 rounds with 6 servers down, and 10 after their return.

**Cause.** The batches followed the number of key holders. With all 20, half rows need 15 servers, but only 14 had the rows of the absence. Growth keeps such a code at
several sizes. Any network with newcomers has the same gap: 500 servers need 342, and an outage leaves about 315 with all rows.

**Fix.** The [report of H430](h430-reading-waits-for-repair.md) also says whether the holders answer only the batches of an outage. The client then asks for those, with
the full window. A stricter `is_tolerable` would have needed a rule of the ledger, and would not have covered the newcomers.

**Tests.** `old_and_new_mail_is_read_after_30_percent_of_a_grown_network_return` failed with the report disabled.
`return_of_30_percent_leaves_all_rows_available_in_the_batches_of_their_absence` checks every code that 5 to 1,000 servers keep.

**Cost.** Until enough returned servers have repaired, polls have the batches that they had during the absence. A gateway that drops a reply can cause one such fetch.
