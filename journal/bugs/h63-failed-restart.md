# H63: servers that had applied a failed restart never returned

**Found by.** A model that tested the programs as separate processes.

**How it showed.** Three of 6 survivors applied a restart order and were paused. The other 7 servers returned, and resumed without it. The three
then stayed outside the network, while their status told the operators to keep them running.

**Cause.** The state of a restart has a greater height and generation than the earlier chain, and no server went back to a lower one.

**Fix.** A server whose restart has had no certificate for 3 rounds asks the servers that introduce themselves for their state. It
takes one that continues the replaced chain beyond the order's base, with a current certificate and a block in the last 20 rounds. It records that
state in one file, stops its tasks, and replaces its ledger and chain. It also removes the rows that the order had overwritten with zeros. This
frees a server that an unused order has stranded as well.

The first version also required that the server lacks a quorum of peers, and failed its test: the survivors that had missed the order stayed connected.
In the second, those survivors reported the server's votes at the restart's height, so it abstained for good. They now keep no such vote or signature.
On processes, a server that left the restart later still reported one, so such a vote now forbids only the heights of that restart.

**Test.** `servers_of_a_restart_without_a_quorum_return_to_the_resumed_network` failed before.

**Repeated restarts.** A model that tested the fix found two gaps. A second order of the same stage has the same generation, so the servers of the
first did not return. They now take any running successor of the replaced chain (`servers_of_a_failed_restart_return_after_its_repetition_without_them`).
And a survey counted them as survivors of the earlier chain, although they cannot apply its order, which then lacked a quorum. It now leaves
them out (`survey_leaves_out_the_servers_of_a_failed_restart`), so 5 other servers must answer.

It also found that the first rule required a commit, for which the resumed network may need these servers
(`servers_of_a_failed_restart_return_to_a_ledger_whose_rounds_need_them`). A recent block now suffices. The returned servers then took the restart
again from each other, so a server with a later block than the order's base now takes it only once it is certified.

**Cost.** Such a server repairs all rows from the first voided one. While it waits for a certificate, it may download a chain and a snapshot per round.
If the restart is certified after all, it follows that with the rest of the resumed network.
