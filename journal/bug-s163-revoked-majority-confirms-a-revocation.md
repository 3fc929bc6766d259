# S163: a revocation that only a revoked majority has confirmed is lost (open)

**Found by** a model, on processes, in 3 of 3 runs. Eleven revoked servers returned while the five restarted ones were down. `revoke-online`, with a members file from
before the restart, reported success, but the client still worked in the restarted network. Repeating the command revoked it.

**Cause.** Servers repeat their orders when they install the restarted ledger, which revoked ones never get.

**No fix was built.** The command cannot know of a restart that no reachable server proves. The revoked servers could submit their orders once they learn of it.

**Test.** `online_revocation_that_a_revoked_majority_has_confirmed_reaches_the_restarted_network` is expected to fail.
