# H102: a saved cell that misses its window waits for a whole cycle (open)

**Found by** a model that read the code. A unit test of the window confirms it. It was not shown on processes.

**Cause.** Each commit moves the backlog's cursor on by 4 epochs, whatever it has delivered. If a cell's committee returns just after that
commit, the cell waits until the cursor wraps, which takes 48 commits after a stall of a week. It is not lost: its epoch stays open for
at least 1,440 commits while its committee holds it, and an online sender resends it after 10.

**Attempt.** A model tried three other rules for the cursor on the real windows, with the 169 open epochs of a week and 6,250 mailboxes. The table has the commits
for which a cell waits once its committee runs.

| rule | oldest epoch, committee returns after 1 commit | after 6 commits | slowest epoch, no committee is late | worst case |
|---|---|---|---|---|
| The present one | 48 | 43 | 48 | 48 |
| The cursor stays for the first 5 commits | 1 | 48 | 53 | 53 |
| Each window is repeated | 1 | 91 | 95 | 95 |
| Every second window starts at the oldest epoch | 1 | 2 | 95 | 96 |

Each would pass the test, but delays the cells whose committees are on time, and lengthens the worst case. None was kept. A cursor that waits for pending cells
lets undeliverable ones block all later ones. The ledger does not know which epochs have pending cells, and a window has 4 epochs of the backlog, so every fixed
schedule leaves some epoch waiting for over 40 commits. A fix needs larger windows, or reports of pending cells in the ledger.

**Test.** `submission_that_misses_the_first_commit_after_a_long_stall_is_in_one_of_the_next_five_windows` is expected to fail.
