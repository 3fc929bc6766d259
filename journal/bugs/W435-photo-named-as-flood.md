# W435: one photo named its sender as a flooder

**Found** by two models that tested release 0.4.0. The guide says to have such a sender revoked.

**Cause.** A sender flooded from 20 recent cells on, but a photo has up to 28, and a file 146.

**Fix.** The cells that a sender's latest captions announce do not count, of which up to 292 can be unread: the 1 MiB that it sends without a
receipt. Until 12 of its cells are finished, its captions may be unread, so it gets that allowance in advance. A higher limit for everybody would have
hidden a steady flood of texts, which has only 64 recent cells. The rule for 20 or more similar senders gives no advance, because such a flood leaves
each few polls. A first fix allowed only the 146 cells of one file, and another model had six photos named. A third had two photos named,
whose second caption was unread behind the first file. One announced file therefore gives the whole allowance for unread cells.

**Tests.** `sender_is_a_flooder_only_beyond_the_cells_of_its_files_also_after_an_absence`, `sender_of_six_photos_is_no_flooder`,
`sender_of_twenty_photos_is_no_flooder`. [W791](W791-file-hides-a-flood.md) later replaced the captions by a count of the chunks.

**Cost.** After an absence, a flooder with fewer than 312 cells is named only once 12 are finished or have not decrypted. That took 2 more rounds for 280 invalid cells.
A flooder with a file among its conversation's last 40 messages is not named below 312 unread cells.
