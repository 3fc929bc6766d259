# H19: a running client stopped once its fast clock was corrected

**Found by** a model that tested release 0.2.0, with an error larger than the network's age.

**Cause.** The stale offset put the client's time before round 0. It slept until then, and so received no status that corrects it.

**Fix.** A client that waits for a time over two rounds away asks the servers for their time in each round.

**Test.** `running_client_resumes_although_its_stale_offset_precedes_the_first_round`.

**Cost.** One request for the epoch per round before a network starts.
