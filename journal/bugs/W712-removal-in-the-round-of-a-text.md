# W712: a text that all members had read was held

**Found** by a model that tested on processes. The writer went offline at `saved`, and was removed in that round.

**Cause.** The writer searched for its cell only if that was submitted before the round of its exclusion. The reply that starts an epoch can have the commit of that round.

**Fix.** It also searches for a cell of that round.

**Test.** `text_that_was_committed_in_the_round_of_its_writers_removal_is_not_held`. Four earlier tests have such a cell, and now finish the search before their unchanged assertions.

**Cost.** A rejected text of that round is held a few rounds later.
