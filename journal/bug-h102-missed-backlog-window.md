# H102: a saved cell that misses its window waits for a whole cycle (open)

**Found by** a model that read the code. A unit test of the window confirms it. It was not shown on processes.

**Cause.** Each commit moves the backlog's cursor on by 4 epochs, whatever it has delivered. If a cell's committee returns just after that
commit, the cell waits until the cursor wraps, which takes about 42 commits after a stall of a week. It is not lost: its epoch stays open for
at least 1,440 commits while its committee holds it, and an online sender resends it after 10.

**Fix.** None was built, for lack of time to test a new rule of the ledger. A cursor that waits for pending cells lets undeliverable ones block all later ones.
Reserving a part of each window for the oldest epoch helps only that epoch's cells, and lengthens the cycle for the others.

**Test.** `submission_that_misses_the_first_commit_after_a_long_stall_is_in_one_of_the_next_five_windows` is expected to fail.
