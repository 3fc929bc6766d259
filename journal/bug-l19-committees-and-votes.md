# L19: Byzantine committee members

**Found by** models that reviewed the design. It is reproduced in the simulation. The second vote has [its own file](bug-l19-second-vote.md).

See [replicas](bug-l19-replicas.md).
