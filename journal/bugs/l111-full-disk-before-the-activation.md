# L111: before the activation, a full disk deleted rows that the ledger retained

**Found by** a model that read the code. A test of the ledger confirmed it. Nobody ran it on processes.

**Cause.** A server with a full disk deletes the rows that expire meanwhile. A state before the activation counted all of that time, but the activation
counts at most 6 hours since the latest commit.

**Fix.** The server applies that limit before the activation too. The replay of released blocks is unchanged.

**Test.** `outage_that_ends_with_the_activation_expires_no_row` has a further assertion, which failed before.

**Cost.** Such a server frees at most 6 hours of rows by itself, as after the activation.
