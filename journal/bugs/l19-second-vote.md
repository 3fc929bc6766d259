# A server voted twice after losing its disk

**Found by.** A model that reviewed the design, and reproduced it in the simulation.

**How it showed.** A proposer lost its disk while its vote had reached nobody, and proposed another block in the same round.

**Cause.** A server with an empty disk abstained only if a peer reported its vote.

**Fix.** It abstains at the first two heights after it has caught up, unless a height with work stays undecided for about half a
round. `server init` records that a new key has never voted, so new servers do not abstain.

**Tests.** `server_that_loses_its_disk_within_a_height_votes_only_once` failed before.
`server_without_a_log_votes_if_the_quorum_needs_it` guards the exception.

**Cost.** If the quorum needs a restored server, the ledger waits half a round once.

**What cannot be fixed.** A second vote cannot be excluded. Take a height
that the others cannot decide without the restored server. In one run it has never voted there, and in another only unreachable
servers saw its vote. Its disk and all that it receives are equal in both runs. It thus either votes twice in the second run, or
stops the ledger for good in the first, which needs only a lost disk while 3 of 10 servers are down. The second vote is harmless
unless the Byzantine servers and those that lose their disks within that height are a third, which no consensus protocol tolerates.

The argument covers every protocol that sends a vote once the voter's own disk has it. One that first replicates each record of the log to
a quorum escapes it, with a further round trip and an fsync on every server for each vote. That was not built.

## An old copy of the disk

**Cause.** An old copy has an intact log, so the server abstained only if a peer reported its vote.

**Fix.** A server abstains after every start. A start with a log is usually harmless, so the server does not wait if the others are
evidently too few: it votes once its connected peers, without those that have asked for its report, are no quorum. A restart of all servers
thus costs no time, and in a rolling one the earliest server votes first. Peers give a proposer that has just started the short timeout.

**Tests.** `server_on_an_old_copy_of_its_disk_votes_only_once` failed before. `restarted_servers_vote_without_a_delay_if_the_quorum_needs_them`
guards the exception, to which the argument above applies too.

**Cost.** A restarted server counts as down for two blocks. If the quorum needs it because connected peers do not vote, the ledger waits half a
round once.

## Fixed in 0.4.0

A repeated vote is now provisional, and cannot fork the ledger without a Byzantine voter. See [incarnations](../incarnations.md).
