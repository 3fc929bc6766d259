# The organizer's restart

Consensus decides nothing once a third of the servers are gone, so it cannot remove them. A network also waits forever
if too few servers hold the mailboxes or the sealed round.

| option | assessment |
|---|---|
| A new genesis | Loses all mail in transit, and every client needs a new invitation. |
| An order that only replaces the validators of the next height | Survivors may be locked on a proposal of that height, and would vote twice at it. |
| An order without a base state, which each server applies to its own | Survivors at different heights would diverge. Agreeing on the base needs a second consensus protocol. |
| **An order that names the hash of a surveyed state** | Each survivor computes the same next state. It costs the organizer one more offline step. |

The restarted state continues at the next multiple of height 2^32. It supersedes any block that only the lost servers
saw, and spreads through the ordinary snapshot transfer, so the order needs to reach only one honest survivor.

That also makes an unused order dangerous: one server that has seen it could roll back a network that has resumed. A
server therefore refuses the snapshot once its own ledger has recorded a later seal or commit.

If more than two thirds answer the survey, the ledger may still move, and a hash would be stale at once. The order is
then an ordinary transaction, which is valid until the next seal or commit.

The survey's claims cannot be verified. Servers that deny their shares can cause a reset, which they could also force
by withholding them. Servers that claim shares falsely cost a second restart with `--discard-shares`.

The test with 6 of 10 disks wiped exposed a delay. A submission whose epoch had closed was reported as pending until the
following epoch closed as well, about 70 rounds later. Its sender now learns of the loss after 10 seals.

## What a restart keeps, in detail

This describes commit e3cc622f.

### What is kept

The counts are for 500 servers that restart with t = 60. A higher t raises each count by as much. While the dropbox code changes,
a row needs the count of one code from holders of that code.

| data | kept if this many survivors hold it | otherwise |
|---|---|---|
| A saved submission | 293, and 7 of its 15 committee members | Its sender is told to resend. Revoke the lost servers, so that the keys of their epochs are erased. |
| The latest round | As many as for the mailboxes, or for its rows | It is voided. |
| The mailboxes | Up to 235, or 252 if the latest round had [wide lanes](../docs/protocol/quorums.md#wide-lanes), or 175 if the latest round has tags and 269 servers survive | They are reset, and clients find their unread mail through the sender table. |
| A dropbox row | 132 | It is voided. Beyond three separate ranges, so are the rows in the shortest gaps between them. |
| A block of the ledger | 1 | Its rows are discarded, and its clients and servers join again: each invitation that was valid in the kept state stays so for 30 days from step 3. |
| A revocation | 1 | The order repeats every revocation in your directory and in the survey. An imported `revoke-online` that no survivor and no log has becomes a [suspension](../docs/organizer.md#a-stolen-revocation-key). A server that returns, even a revoked one, offers the revocations and slot assignments that it knows. |

If other servers may have delivered the saved submissions, the restart rejects all of them. A sender resends those, and each
message without a receipt that may have been in a lost row, when it is next online.

The order keeps
the parameters that are in effect, and voids a parameter order that the survivors lack. If at most two thirds answered, a lost
block may have applied that, so the restart keeps its longer retention, and its larger budget and capacity, if your directory has that order.
Step 3 prints them. After restoring the directory from a backup, repeat every later `set-parameters`.

If the servers have used rounds that are over 4 ahead of the surveying machine's clock, the order also moves the start of round 0
back, so that the rounds continue at once after those. Later orders keep that start.

If servers claim shares that they do not supply, the network still waits after the
restart: repeat it with `--discard-shares`.

### Limits

- The order's file has a secret key. With over two thirds of the servers that it names, its holder can replace the network, so
  delete every copy. Servers that have only seen an order can do nothing with it.
- The latest restart stops every earlier part of the network that learns of it, from a server or a client. If its own servers are
  then lost, restart again. The stopped servers keep their data, so that loses none of their mail.
- At least 5 servers must remain. If they are too few for the dropbox code, they re-encode it, and a window can be read again once
  that has reached all of its rows.
- Servers that are cut off from the survey, and keep running, confirm mail until they learn of the restart. Its senders then resend
  it. They stay apart while no server or client reaches both parts, so have the operators of lost or revoked servers stop them.
- If such a part has applied a later order with a higher threshold, for which too few servers remain, its clients wait until you
  submit an order of `set-parameters --min-threshold`.
- A `revoke-online` is [lost with its last copy](../docs/threat-model.md#revocations). Repeat those that you have not imported.
- If servers of a restart are lost soon after it, revoke them, or have them replaced with new keys. Otherwise, joins that raise t can wait for a retention period.
- A client that has never connected refuses a threshold below the one in its invitation, and needs a new invitation.

[Restarts](../docs/protocol/restart.md) describes the protocol.
