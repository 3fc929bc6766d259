# W893: the status of a revoked or replaced server advised to wait

**Found by** a model that tested the operator's tools, as a lead. Another model confirmed it.

**Cause.** Only a majority of its probes counted as a refusal. Until then, or if its state predated its removal, it advised to wait for the membership, the other servers or the next epoch.

**Fix.** A final refusal of the request to join gives the same finding as the probes. The note on the next epoch needs a quorum of connections.

**Test.** `revoked_or_replaced_server_is_not_told_to_wait`.
