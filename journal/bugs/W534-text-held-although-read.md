# W534: a text that all members had read was held

**Found** by a model that tested the audiences on real processes. The writer was offline from `saved` until its removal or the closing.

**Cause.** A confirmation states the size of the dropbox at the fetch, not the row of the cell. After an absence, that follows the exclusion.

**Fix.** If the text was submitted before the exclusion's round, the writer reads its own lines of the sender table up to the exclusion, like those of another
writer. A cell that it finds there has its true row. It holds the text only once the search has ended without it. A dismissed announcer does the same.

**Rejected.** Rejecting cells by their submission round: the writer chooses the round in its tag, so a removed one could backdate its texts.

**Tests.** `text_that_was_committed_before_the_removal_of_its_absent_writer_stays_delivered` runs whole clients. The directed test fails without `SearchOwnCells`.

**Cost.** A rejected text that was submitted just before the exclusion shows as `delivered` until the search ends. The pages replace dummies. If
the lines have expired, or a restart has followed, nothing shows the row, and the text is held.
