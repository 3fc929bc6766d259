# H149: clients of a lost restart refuse the restart of a returning majority (open)

**Found by** a model, on processes, in 3 of 3 runs.

**How it shows.** Five of 16 servers are restarted, and then lost. The other 11 return, and the organizer restarts them. That network delivers, but
each client that followed the first restart reports an unacceptable epoch, and neither sends nor reads.

**Cause.** Over two thirds answer, so the second restart has a vote, and cannot skip a generation. It has the generation of the first.

**Tried and failed.** The organizer signed without a vote whenever the generation would not exceed an earlier order's. Such an order names one exact state.
The majority keeps deciding blocks, so it refused the order 45 rounds after the survey, and every new survey would have the same race. That was worse than the bug.

**Test.** `client_of_a_lost_restart_follows_the_restart_of_a_returning_majority` is expected to fail.

**Remedies.** A further restart of the healthy network, and the removal of a client's `epoch.bin`, each worked in 2 of 2 runs. A restore did not.
