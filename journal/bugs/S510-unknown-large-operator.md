# S510: `restart sign` skipped the operator check for servers that the directory lacked

**Found by** a model that restarted a network from a restored directory, on processes. One operator then had 2 of 5 servers with t = 1.

**Cause.** The check took the operators' names from the registry.

**Fix.** The survey (version 6) has each founder's signed grant, which the organizer verifies and counts.

**Test.** `restart_refuses_a_large_operator_that_the_directory_does_not_know` failed before.
