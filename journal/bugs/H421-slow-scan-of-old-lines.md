# H421: a new client withheld a fresh announcement until it had scanned all old lines

**Found** by a model that tested release 0.4.0: 35 to 50 rounds with 150 to 190 old lines. It also saw a member that lacked texts 450 rounds after an absence of 900.

**Cause.** The wait is right, because the predecessor may be in those lines. But only long windows have long pages, and a window was long only
if rows lagged. In a small network all missed rows are dense, so each 18 lines took two polls of one column. An announcer's old lines also
outranked its new ones, and the first readings of groups.

**Fix.** After an absence of 72 lines, the first windows are long in any case. That follows from the line counts alone. Only an announcer's recent
lines have its higher weight. Showing the fresh announcement first was rejected, since an outdated one would then be the last in the inbox.

**Test.** `scan_of_900_missed_lines_takes_few_rounds_although_all_of_their_rows_are_dense`.

**Cost.** Such a client has 16 long fetches, and one more for each 32 missed lines, within the idle part of the budget. The count is not stored, so
a client that is stopped meanwhile continues with short pages.
