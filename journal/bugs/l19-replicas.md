# L19: five to ten Byzantine members of a committee lost a saved message

**Found by** models that reviewed the design, and reproduced in the simulation.

## Cause

Eleven acknowledgements save a submission, and it took 7 shares to reconstruct it. Nine Byzantine members left 6. So did five, if
their gateway skipped four honest members. That needs t of at least 5, and so 25 servers.

## Fix

[Graded shares](../graded-shares.md) have since replaced the replicas, with the same bound.

From t = 5, a member acknowledges only a whole upload, a *replica*. The honest ones among any eleven then suffice, down to one.

| part | change |
|---|---|
| Submit | The gateway relays the upload, and the client sends its digest. A member fsyncs the replica with its share. |
| Bad gateway | The client sends the upload to two more gateways. It attaches shares only once the submission is saved. |
| Forward | Once a commit has omitted a submission, members send parts from their replicas, until it is overdue. |
| Open | A key holder needs the listings of 11 - t members, and at least one, instead of 7. The MAC authenticates the part. |
| Release | An epoch is released only after 3 commits from its last round on, so a stall does not close it first. |

One member can now bring in a submission that the others refused. A holder therefore does not open such a submission if its client is
revoked, storage is full, or its round is overdue. Shares and their thresholds are unchanged, so stored submissions stay readable.

| rejected on paper | reason |
|---|---|
| Reconstruct from 2 shares | Any 2 absent members would keep an epoch open, and its link keys unerased, for a retention period. |
| Attach the upload to every silent member | 300 KB for each failed gateway, which a slow link cannot send in a round. |
| Send parts after every failed attempt | It would more than quadruple the batches of a round that has just failed. |

## Tests

`saved_cell_survives_nine_byzantine_members_that_drop_it` failed before the fix.
`saved_cell_survives_five_byzantine_members_with_the_gateway_and_a_stall_that_outlasts_its_epoch` adds restarts and a stall, and fails without replicas. It passes without
the later release, which thus rests on reading the code.
`submission_with_a_replica_is_saved_in_its_round_although_its_gateway_relays_nothing` covers the further gateways. The test of the
sender's resend now needs 11 members that drop the cell, instead of 9.

A model that tested it on 25 processes wiped the submissions of 9 members, and the message arrived, also after a stall of 18 rounds.

## Cost

The figures are calculated for 500 servers and 5,000 clients.

- A server relays and fsyncs about 3 MB per round, instead of 0.4 MB. A Byzantine member can make a neighbor hold 8 times as much
  in memory: up to about 40 MB.
- If three gateways in a row fail, the submission is not saved, and is resent in the next round. That is 0.8% with a fifth Byzantine.
- A submission that is not saved is committed more often, so recipients drop more duplicates.
- During a stall, a superseded epoch keeps its keys until rounds resume.

## The bound

No protocol tolerates 11 Byzantine members while `saved` means 11 acknowledgements. Take a run in which 4 members are down, and 11
honest ones acknowledge. The client must report `saved`, and may then leave. In a second run, those 11 are Byzantine, answer the client
in the same way, and send nothing to anyone else. The client sees the same, and no honest server has any bit of the cell.

Eleven of 15 are within a fifth from 55 servers on. Waiting for all 15 moves the bound to 75 servers, and stops saving when one is
down. Only evidence from over t servers holds at any size, and that is `delivered`.
The [threat model](../../docs/threat-model.md#loss-of-mail) lists this limit and its test.

Beyond 4 Byzantine members, the tolerance also needs an honest member with a replica to be up for the next commits, while the sender
is not revoked and storage is not full. Otherwise the sender resends, as before.

## A whole committee in a minority partition

A model suspected that this loses what the committee saves meanwhile. It does not: the absent members keep the epoch open.
`cell_that_a_committee_saves_in_a_minority_partition_is_read_after_its_members_return` shows it on 40 servers.
