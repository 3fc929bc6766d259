# H741: after an overflow, a sender's first message waited for all of its cells

**Found** as a lead by a model that tested on real processes: none of 26 messages was shown until the last cell had been fetched. Another model
reproduced the cause in the reading model, with 20 flooders and 26 cells in an absence of 30 rounds. In 9 of 20 seeds, the first cell was fetched within 11
rounds, and had to wait for the last, which took 58 to 110. Nothing was lost.

**Cause.** The first message since its sender's start waits for the other cells of its commit, because one may precede it. An absence shows no ends of commits. While
the sender was still searched, the commit thus seemed to last until the return.

**Fix.** A commit has at most three cells of a mailbox, so it ends before the row of the third later one. That leaves 3 of the 20 seeds, in which fewer
later cells were known. Another model reviewed it without an objection.

**Test.** `cell_of_a_sender_that_is_still_searched_waits_only_for_the_rows_before_its_third_later_cell`. The run on real processes was not repeated.

**Cost.** None.

## What remains

The bound is computed once, when the first cell is read. If fewer than three later cells are known by then, the message still waits for all that its sender's search finds.
`first_cell_after_an_overflow_waits_for_no_cell_of_a_later_commit` is expected to fail: with 8 cells in 3 days away, the bound includes an unread cell of a much later commit in 4 of 12 seeds.
It checks the bound, and not the display, which waits only for the cells that the ordinary window covers. With 26 cells in 30 rounds, none of 40 seeds of that test's set-up showed it. No further fix was built. A complete one would store each message's own row and submission round, and compute the bound when it is shown.

