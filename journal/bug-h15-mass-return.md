# H15: a mass return delays reading

**Found by** the project's model of the schedule. **It is open, and no fix was built.**

If 2,200 clients return at once after 3 days, a single cell takes a median of 29 rounds. A window may not depend on mail, so each client
must scan the 1.9 million rows of its absence, with both halves of the columns. The budget of long fetches answers about 170 such
fetches per round, so one pass for all takes at least 26 rounds. Five rounds would need over five times the budget, which protects the
rounds of all other clients.

`every_client_of_a_mass_return_has_a_pass_within_5_rounds` is expected to fail.
