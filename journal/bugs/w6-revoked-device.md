# A revoked device accepted texts

**Found.** A model that tested the programs found that the API, and `send` without a daemon, queued texts on a revoked device.

**Cause.** Only the command checked, and only the running daemon knew.

**Fix.** The rule is in the one function that lists a text's recipients. The worker stores the servers' refusal. A later round
without a problem clears it, because a refusal is no proof.

**Tests.** `revoked_client_refuses_texts_also_after_it_stops`.

**Cost.** After a false refusal, texts are refused until the next such round.
