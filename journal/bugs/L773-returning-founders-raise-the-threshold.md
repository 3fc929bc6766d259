# L773: a restart of a minority's lineage discarded all rows

**Found by** a model that ran `restart survey --lineage` on processes, as a lead. Another model found the cause.

**How it showed.** `restart sign` said that it discards all 51 rows, although the five servers of that lineage had them.

**Cause.** The servers of the other part became founders too. With 25 founders t is 5, whatever `--min-threshold` says, and a row needs 6 holders. The other 20 had the earlier rows only in their own code,
and the later ones not at all.

**Fix.** If the requested threshold suits the members alone, and keeps more rows and nothing less, the restart omits the former members. They join afterwards, as fast as the stored mail lets t rise. Otherwise
`restart sign` names that threshold, and its cost in privacy. A reviewing model asked for that cost, for the line that reports the omission, and for "nothing less". A restart still keeps the highest earlier t by default, since only the organizer lowers it.

**Test.** `restart_of_a_selected_minority_keeps_its_rows_under_the_threshold_that_the_plan_names` lost 45 rows before, with a minority of five. It now has a stalled minority of eight, and also reads the mail after all have joined.

**Cost.** The omitted servers stop only once they have learned of the restart, and their senders resend what they have delivered until then.
