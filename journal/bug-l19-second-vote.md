# A server voted twice after losing its disk

**Found by.** A model that reviewed the design, and reproduced it in the simulation.

**How it showed.** A proposer lost its disk while its vote had reached nobody, and proposed another block in the same round.

**Cause.** A server with an empty disk abstained only if a peer reported its vote.

**Fix.** It abstains at the first two heights after it has caught up, unless a height with work stays undecided for about half a
round. `server init` records that a new key has never voted, so new servers do not abstain.

**Tests.** `server_that_loses_its_disk_within_a_height_votes_only_once` failed before.
`server_without_a_log_votes_if_the_quorum_needs_it` guards the exception.

**Cost.** If the quorum needs a restored server, the ledger waits half a round once.

**What cannot be fixed.** `server_that_loses_its_disk_within_a_stalled_height_votes_only_once` is expected to fail. Take a height
that the others cannot decide without the restored server. In one run it has never voted there, and in another only unreachable
servers saw its vote. Its disk and all that it receives are equal in both runs. It thus either votes twice in the second run, or
stops the ledger for good in the first, which needs only a lost disk while 3 of 10 servers are down. The second vote is harmless
unless the Byzantine servers and those that lose their disks within that height are a third, which no consensus protocol tolerates.

**Still open.** A server on an old copy of its disk has an intact log, so it abstains only if a peer reports its vote
(`server_on_an_old_copy_of_its_disk_votes_only_once`). Abstaining after every start would cover it, and was not built.
