# W854: the range of expired cells grew after the search

**Found** in one run of a model that tested the programs with a blocked flooder, and confirmed by a directed test. The range always had the true number.

**Cause.** A blocked sender keeps its gap open. Every line that expired then counted for the other senders too, although their pages were confirmed.

**Fix.** The gap remembers the line from which they are confirmed.

**Test.** `range_of_expired_cells_stops_growing_once_only_blocked_senders_are_unsearched` failed without the fix.

**Review.** Another model read the change, and found no fault.

**Cost.** That line is not stored, so each start of the client widens the range to the lines that have expired by then.
