# H685: no restart could be submitted while a superseded part kept committing

**Found by** two models that tested split networks on processes. Release 0.4.0 has it too.

**How it showed.** 11 of 16 servers ran apart from a restart of the other 5, which was then lost. Every further order failed, because the network had moved on.

**Cause.** Each commit of the 11 erased their founder keys. Only a meeting of the two parts gave them the fence that stops them.

**Fix.** If the founders do not sign, `submit` passes that fence on, and asks for a new survey. The survey itself does not, because it must change nothing. The error also
says that the rounds have paused.

**Test.** `second_attempt_restarts_a_split_network_whose_superseded_part_commits`.

**Cost.** The organizer goes through the steps twice, and that part's mail waits meanwhile.
