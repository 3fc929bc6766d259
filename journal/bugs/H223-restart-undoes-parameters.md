# H223: a restart by an old directory undoes a parameter order

**Found by** a model, on real processes, in 3 of 3 runs. A model fixed it, and another reviewed the design.

**Cause.** A restart's parameters take their serial from the clock, so they supersede an order that neither the survey nor the directory
shows. Returning servers offered that order, and the ledger refused it.

**Fix.** `restart sign` already keeps the larger capacity, retention and budget of each order that it knows. The ledger now does the same for an order
that the restart lacked. Epochs carry both signed values, so clients verify the result.

| rejected | reason |
|---|---|
| Applying the whole order | It would restore a threshold or a start time that the restart has changed, and lower the serial. |
| Separately signed values | Released parameters keep their signed bytes, and every order would need both forms. |
| Accepting every order above the base's serial | A Byzantine server could replay an order that the organizer has deliberately voided. |
| Taking the directory's serial as that bound | An unused restart order raises it too, so the directory now stores the serial of its latest other order. |

A later `set-parameters` still supersedes everything before it, as it does without a restart.
