# H660: outdated pulls started detours and closed working connections

**Found by** a model, in the logs of a simulated shuffle of 18 rounds. Servers closed connections with "the peer has missed a record that is no longer retained", although no link
lost anything. The [reference run](../power-loss.md#what-remains) had shown the same message on slow links.

**Cause.** A pull waits in the queues of two connections, behind their dealings. Its receiver took the counts in it for current ones, found an old record that had not arrived, and
sent all further records through a relay too. That lengthened the queues. Once the detour bypassed the socket, a further old pull looked like a lost record.

**Fix.** Every record acknowledges those of the other direction. A pull for records that have been acknowledged since starts no detour, and reports no loss.

**Tests.** `pull_for_records_that_have_been_acknowledged_since_starts_no_detour` and `pull_for_records_that_have_been_acknowledged_since_reports_no_loss`. A simulated
shuffle of 122 mailboxes at 1 Mbit/s takes 9.6 rounds with the fix, and 11.2 without.

**Cost.** A socket that stalls while a pull is under way needs the next pull to start its detour.
