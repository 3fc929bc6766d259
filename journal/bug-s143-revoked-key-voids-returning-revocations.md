# S143: returning servers cannot repeat the revocation of a revoked online key (open)

**Found by** a model, on real processes. The online machine was lost with its log, the organizer revoked its key, and restarted the network from servers that
lacked a `revoke-online`. The servers with that order returned, but the revoked client submitted again.

**Cause.** The restart applies the key's revocation, after which the ledger refuses every order of that key.

**Failed attempt.** A new transaction applied an online key's order, whatever the state of its permit, with the signatures of t + 1 members that had applied it
before the restart. Returning servers collected those in memory. In simulation that repeated the revocation. But it also let a stolen key revoke a client after
the restart had revoked that key: a majority that was cut off accepted the thief's order, and then attested it. Revocations are permanent, so it was discarded.
`returning_servers_do_not_repeat_an_order_that_follows_the_revocation_of_its_key` fails with that transaction, and passes without it.

**Not built.** An order has no time. Each server could store the round in which it applied the order, and attest only those before the key's revocation. The
ledger keeps only the latest such time, so a second `revoke --online-keys` would admit the thief's order again. The organizer must repeat the revocation.

**Test.** `returning_servers_repeat_an_online_revocation_whose_key_the_restart_has_revoked` is expected to fail.
