# L19: Byzantine committee members

**Found by** models that reviewed the design. It is reproduced in the simulation. The second vote has [its own file](bug-l19-second-vote.md).

## A committee loses a saved submission

`saved_cell_survives_nine_byzantine_members_that_drop_it` is expected to fail.

A submission is saved once its committee acknowledges it, and then only the committee has it. Any 20% of the servers can be a
whole committee, unless it has more than t members. No threshold or code within 15 members helps from 75 servers on.

A fix would make `saved` wait until over t servers have fsynced enough to recover it. That is what the commit does, and the client
reports it as `delivered`. It would no longer be the committee's acknowledgement.

Five members suffice if only 11 have a share, since 11 - 5 is below the 7 that reconstruct. Needing more acknowledgements stops
saving when a fifth is down. Reconstructing from fewer moves the bound, at the cost of larger shares, and lets fewer members bring
in a submission that the others refused. It was not tried.
