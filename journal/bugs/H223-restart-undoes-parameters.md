# H223: a restart by an old directory undoes a parameter order

**Found by** a model, on real processes, in 3 of 3 runs.

**Cause.** A restart's parameters take their serial from the clock, so they supersede an order that neither the survey nor the directory
shows. Returning servers offer that order, and the ledger refuses it.

**Not fixed.** The organizer signs parameters as a whole, so the ledger cannot take only the larger capacity and retention. Applying the whole
order could also restore a threshold that the restart has changed. A fix needs separately signed values. Nothing was tried.
