# L19: Byzantine committee members, and a second vote after a lost disk

**Found by** models that reviewed the design. Both parts are reproduced in the simulation, and both stay open. No code changed.

## A committee loses a saved submission

`saved_cell_survives_nine_byzantine_members_that_drop_it` is expected to fail.

A submission is saved once its committee acknowledges it, and then only the committee has it. Any 20% of the servers can be a
whole committee, unless it has more than t members. No threshold or code within 15 members helps from 75 servers on.

A fix would make `saved` wait until over t servers have fsynced enough to recover it. That is what the commit does, and the client
reports it as `delivered`. It would no longer be the committee's acknowledgement.

Five members suffice if only 11 have a share, since 11 - 5 is below the 7 that reconstruct. Needing more acknowledgements stops
saving when a fifth is down. Reconstructing from fewer moves the bound, at the cost of larger shares, and lets fewer members bring
in a submission that the others refused. It was not tried.

## A server votes twice after losing its disk

`server_that_loses_its_disk_within_a_height_votes_only_once` is expected to fail.

A server with an empty disk cannot tell whether it has voted, if only unreachable or Byzantine peers saw the vote. It either
votes, or abstains until the others decide.

A second vote can only cause a fork if the Byzantine servers and those that lose their disks within one height are a third. In
exactly that case, abstention lets the Byzantine servers stop the ledger for good. It would also do so without any of them, once
a third of the disks are lost together, and a founder's empty disk looks the same. Abstention thus trades the fork for a stall,
and tolerates no further fault.
