# H300: a client sends only its cell, or only its polls, in the round of a restart

A model found it with the scenario `network-restart`, in which 5 of the seeds 100 to 129 failed. A model fixed it, and another reviewed the design.

**Cause.** All founders restart their tasks at the same time, and closed every inbound connection for a second. A client whose send time fell
into that second had no member to send to, or had used up its gateways. It did not depend on mail. The first guess, a long backoff after the new epoch,
came from misreading the rounds in the log.

**Fix.** During a planned restart of the tasks, new connections wait in the listener's queue. A client keeps the queue of a closed
connection for one further attempt.

The traffic meter used to count a cell when it was queued, which this change would have made weaker. It now counts it when an established connection takes it.

**Rejected.** Excusing the round in the checker, or withholding the polls when the cell cannot leave.

**Tests.** Seeds 102 and 126 of `seeds_that_once_failed_keep_every_promise`.
