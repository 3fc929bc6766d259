# H13: after a fast clock, a client skipped rounds

**Found by** a model that tested release 0.2.0.

**Cause.** A client reserved each round that its clock showed, even without a connection, and may never use a round twice.

**Fix.** It reserves a round only if it has a recent status or a connection to its committee, and that status shows no fast clock
beyond correction. Otherwise it tries its next committee. All of that is public.

**Test.** `client_uses_every_round_that_its_fast_clock_has_shown`.

**Cost.** A client that reaches no committee member does not fetch in that round either.
