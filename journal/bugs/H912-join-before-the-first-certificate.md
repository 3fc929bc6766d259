# H912: a restarted network admitted servers that refused its ledger

**Found by** a model that ran the upgrade step of [W911](W911-upgrade-step-for-a-split-of-0-2-0.md) on processes, in two runs of two.

**How it showed.** The first block of a restart with 9 founders admitted the 5 servers of the other part. None of them installed that ledger, so
it had 9 of the 10 servers that its quorum needs, and never decided another block.

**Cause.** A server asked to join a higher lineage first, and then decided whether to give up its rows for it. It does that only for a lineage with a
certificate, which the first block cannot have. [H910](H910-split-with-two-committing-parts.md) made the race likely, because all servers now learn of the start together.

**Fix.** A server installs the lineage first, and asks to join afterwards. The exception is a stalled one with a certificate, which it installs once it is a member. Following an introduction, the only other
path to a higher lineage, never asks to join.

**Test.** `servers_that_would_lose_rows_do_not_join_a_restart_before_its_first_certificate` failed before.

**Cost.** Such a server joins a block or two later.

A reviewing model found that the first version, which asked between the download and the installation, could drop a long download. It also noted, by the code alone,
that an announcement names no lineage, so a Byzantine founder may be able to propose a recent one in the first block. That was not tried.
