# H102: a saved cell that misses its window waits for a whole cycle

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

## Fix

The ledger does have such reports: a key holder releases an epoch once it holds nothing deliverable. Each commit records the *idle* epochs, which only
absent servers keep open, and windows skip them. A first design derived them from the current state. A reviewing model refused it, because releases
arrive in any block, and servers would have had different windows.

Skipping does not help if every epoch has pending cells. Every second window therefore repeats one epoch before the cursor, the oldest most often. Drained
epochs close or become idle, so the oldest is one that still has work. The late cell of the test waits for at most 4 commits, and a whole cycle takes at most 57.

**What remains.** Bad clients, or 7 Byzantine members of a committee, can keep the oldest epochs from becoming idle. A late cell then waits for one cycle.

**Tests.** `submission_that_misses_the_first_commit_after_a_long_stall_is_in_one_of_the_next_five_windows` was expected to fail, and passes unchanged.
`windows_skip_the_epochs_that_only_absent_servers_keep_open_until_those_return` covers the ledger. No stall of a week was run on servers.
