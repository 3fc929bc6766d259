# T872: a slow test expected merged selectors in rounds that have none

**Found by** a model that ran the ignored tests. `attempt_that_lacks_dealers_for_merged_selectors_is_retried_with_half_rows_in_its_round` had 4 rounds with half rows, and required 6.

**Cause.** The test was wrong. Servers merge selectors only if that saves bytes. With 8 clients, some rounds have no merged layer, so 58 dealers suffice, and whole rows are answered at once. Every round
was answered. The probable origin is the rotation of the passes with half rows, which changes each round's mix of widths. That was not bisected.

**Fix.** The test has 12 clients, with which every round fails a merged layer. It now requires half rows in all 8 rounds, and at least 8 such failures. With 24 clients that holds too, and with 16 it does not.

**Cost.** None in the product. That run has two failed attempts per round, since 13 silent dealers also exceed the margin of 12 that half rows have.
