# L16: the search after a mailbox reset missed mail

**Found by** a model that tested release 0.2.0, in two ways.

**Causes.** A stamp spans at most 4,096 rounds, so the search never tried the tag of a submission that had waited longer. And the
upgrade from 0.1.0 rounds the row of a reset down, so up to 11 cells were neither in the search nor in the mailbox.

**Fix.** The search takes the largest span as open, and tries at least 2^18 earlier rounds. Unlike a larger exponent, that also finds
the rows that 0.2.0 has stamped. In a network that 0.1.0 founded, it also reads the columns of the reset's row that can precede the
reset. The whole row would not do, since its padding is zeros, which never end a search.

**Tests.** `cell_that_waited_longer_than_a_stamp_spans_is_found` and `reset_within_a_converted_row_is_searched_up_to_its_last_cell`.

**Cost.** A page with such a stamp takes 64 times as many tags. By calculation, under 1% of the pages that a server alters have one.
