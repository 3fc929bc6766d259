# L19: Byzantine committee members

**Found by** models that reviewed the design. It is reproduced in the simulation. The second vote has [its own file](l19-second-vote.md).

See [replicas](l19-replicas.md).
