# W101: the monitor has no alert for unreadable older rows

**Found by** a model that read the code. It was not shown on processes.

**Cause.** The alert "No reading" covers the latest 4,096 rows. A server answers only windows of which it has every row, so longer windows get no
reply while too many servers lack older rows. The monitor only listed those servers as repairing.

**Fix.** It warns if more than t servers lack any row, and fewer than a reply needs have all. A report's `missing_row_count` now omits the rows of
the latest commit, which every server lacks for a moment. It is a warning, because new mail is still read.

**Test.** `older_rows_with_too_few_complete_servers_cause_a_warning`.
