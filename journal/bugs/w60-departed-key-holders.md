# W60: departed key holders cannot join while their epoch limits the threshold

**Found by.** A model that tested the programs as separate processes.

**How it showed.** Five of 14 servers restarted with t = 1, and two of them failed. The membership then stayed at 9, although all 14 ran. No mail was lost.

**Cause.** Their epoch stays open until they release it, which only a member can. Its three present holders can reshare its submissions only under
t = 1, so the ledger delays every join that raises t, also theirs. That ends after a retention period, or with their revocation.

**Fix.** Such a holder replaces a member that holds no key of a limiting epoch, so its join leaves t unchanged. As a member it forwards its submissions and
releases the epoch, and the replaced server joins again. This applies only if the epoch cannot close without departed holders, rounds commit, and the rows
and mailboxes have a holder to spare.

**Rejected.** Counting the returning holder as present in its own join would raise t before it can forward anything. A release by a server that is no
member needs a new request, and does not help one that stores a pending submission. Neither was built.

**Tests.** `departed_key_holder_returns_although_its_open_epoch_limits_the_threshold`, and on a simulated network
`departed_survivors_return_although_their_open_epoch_limits_the_threshold`. Both failed without the fix.

**Cost.** A working member leaves until t may rise. While the holders stay away, the epoch still limits t.
