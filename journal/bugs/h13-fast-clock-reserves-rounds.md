# H13: after a fast clock, a client skipped rounds

**Found by** a model that tested release 0.2.0.

**Cause.** A client reserved each round that its clock showed, even without a connection, and may never use a round twice.

**Fix.** It reserves a round only if a recent status confirms its clock, or if it has none but enough connections for one. Otherwise
it tries its next committee. All of that is public. The first version accepted one connection, and a model's test showed that this
gives no status.

**Test.** `client_uses_every_round_that_its_fast_clock_has_shown`.

**Cost.** A client that reaches too few committee members does not fetch in that round either.
