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
