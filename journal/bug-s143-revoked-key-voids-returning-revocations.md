# S143: returning servers cannot repeat the revocation of a revoked online key (open)

**Found by** a model, on real processes. The online machine was lost with its log, the organizer revoked its key, and restarted the network from servers that
lacked a `revoke-online`. The servers with that order returned, but the revoked client submitted again.

**Cause.** The restart applies the key's revocation, after which the ledger refuses every order of that key.

**Fix.** None was built. An order has no time, so the restarted ledger cannot tell it from one that a thief of the key has signed since. Accepting it would let a
stolen key and one server revoke clients. A fix needs a new transaction with which t + 1 servers attest the order. The organizer must repeat the revocation.

**Test.** `returning_servers_repeat_an_online_revocation_whose_key_the_restart_has_revoked` is expected to fail.
