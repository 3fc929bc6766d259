# H77: the holder of a used invitation could cut off the admitted client

**Found by** a model that read the code. Another reproduced it with real servers in the simulation.

**How it showed.** Connections with other keys from the same invitation displaced the admitted client's, and used up its 64 of the round.

**Cause.** Servers counted connections and requests by the identifier in the grant, before they compared the keys with the ledger's.

**Fix.** Other keys have their own quotas and their own bound on open connections. They still get the refusal that names the cause.

**Test.** `holder_of_a_used_invitation_uses_no_quota_of_the_admitted_mailbox`.

**Cost.** One invitation can hold twice as many connections of a server.
