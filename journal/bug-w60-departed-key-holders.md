# W60: departed key holders cannot join while their epoch limits the threshold

**Found by.** A model that tested the programs as separate processes.

**How it showed.** Five of 14 servers restarted with t = 1, and two of them failed. The membership then stayed at 9, although all 14 ran. No mail was lost.

**Cause.** Their epoch stays open until they release it, which only a member can. Its three present holders can reshare its submissions only under
t = 1, so the ledger delays every join that raises t, also theirs. That ends after a retention period, or with their revocation.

**Fix.** None was tried, for lack of time. Counting a returning holder as present would do, unless it has lost its keys, which its join does not show.

**Test.** `departed_key_holder_returns_although_its_open_epoch_limits_the_threshold` is expected to fail.
