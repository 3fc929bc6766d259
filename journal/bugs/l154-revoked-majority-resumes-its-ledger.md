# L154: revoked or replaced servers continued the ledger that a restart had replaced

**Found by** a model, on real processes, in 2 of 2 runs.

**How it showed.** The organizer restarted 5 of 16 servers, and the other 11 were revoked or replaced. Their machines then started again, and committed rounds
on the earlier ledger for good. Clients that had been offline followed them, so mail in both directions was `delivered` and never read.

**Cause.** The restarted network checked a server's admission before it answered `GetEpoch`, so those servers never learned of the restart. It also took a
replaced server for the member with its identifier, and did not answer its introduction.

**Fix.** A refused server of an earlier generation gets the first page of the chain, without the epoch and the status. `ProveSigner` gives anyone the same page.
While its stored chain is of a later generation than its ledger, a server disconnects clients, accepts no order except a restart, and reports that it is no
member. Its clients then find the restarted network, and resend. An introducer counts as a member only if it has that member's transport key.

**Cost.** Such a server stays unusable even if the restarted network is lost, until it has a ledger of that generation or a later one. A client that knows only
such servers needs `client add-server`. Servers that reach no restarted one, or that run a modified program, still continue their ledger.

**Tests.** `client_leaves_a_revoked_majority_that_returns_after_a_restart` and `replaced_majority_that_returns_after_a_restart_stops_serving` fail without the fix.
