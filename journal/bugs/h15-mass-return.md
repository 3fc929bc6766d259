# H15: a mass return delays reading

**Found by** the project's model of the schedule. **It is open. A larger budget was tried, and is not affordable.**

If 2,200 clients return at once after 3 days, a single cell takes a median of 29 rounds. A window may not depend on mail, so each client
must scan the 1.9 million rows of its absence, with both halves of the columns. The budget of long fetches answers about 170 such
fetches per round, so one pass for all takes at least 26 rounds. Five rounds would need over five times the budget, which protects the
rounds of all other clients.

## The attempt

The model of `polling/tests/budget.rs` ran the real schedules and the real selection of fetches with a multiple of the budget. One pass for
all needs 4,400 answers. The costs are those of the long fetches in the busiest round, on each server.

| budget | answers in 5 rounds | selectors sent | multiplications |
|---|---|---|---|
| 1 | 567 | 3.5 MB | 5.6e10 |
| 6 | 3,901 | 19.1 MB | 3.5e11 |
| 8 | 5,239 | 25.2 MB | 4.7e11 |

Eight times the budget meets the bound. But the busiest server already moves 31.0 MB per round, and a tenth of the reference links carry 37.5 MB
in 60 s. The scans would take a calculated 19 s of one core. Any clients can request that load for as long as they like, so by calculation
the attempt trades the delay of returning clients for the overload that stops all reading (H1). It was not run on real links.

Without state that servers have prepared for each client, a private fetch must touch every row of its window. A faster return therefore needs
another scheme of retrieval, not another schedule.

`every_client_of_a_mass_return_has_a_pass_within_5_rounds` is expected to fail.
