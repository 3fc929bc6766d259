# Operator grants, and revocations by name

At 10% churn an hour, 500 servers need 1,200 invitations a day from an offline key. Each took an identifier for good, so the
65,536 identifiers lasted 54 days. Server sets are bitmaps, which would have grown from 63 bytes to 8 KB each by then.

| option | result |
|---|---|
| Wider identifiers | Rejected on paper: it changes every signed grant and stored set, and the list of departed servers still grows. |
| The ledger assigns and recycles identifiers | Rejected on paper: a server needs its identifier before it joins, admissions no longer verify themselves, and "at most N live" needs a rule for which server to evict. |
| **N fixed slots, of which the latest assignment counts** | N holds by construction. Admissions keep their format. In the ledger's test, the records of servers have the same size after 60 replacements as after one. |

To order a slot's assignments, a counter or the predecessor's key would need state that is lost together with the server. The
time of signing needs none. The ledger refuses a time in the future, which would block the slot.

Reusing an identifier had one trap. The pool holds transactions that were authenticated with the member's key at the time, and a
proposer did not verify them again. After a replacement, an old `ReleaseEpoch` would have made every proposed block invalid. The
pool now records the key.

## Revocations

An old copy of the organizer's directory assigns identifiers again, so an order that has only an identifier removed the wrong
person. Naming the invitation key fails too, because a reissued invitation has another. Naming only the name would let a replay
remove the person's next device. Orders now have the identifier and the name.

A file has one signed order per target, and not one order with a list. A refused server revocation then does not hold back a
client's, and clients still download one order per revoked client.

A client first believed any order with an online key's signature, and stopped downloading at the ledger's count. A stolen key and one
server could thus hide a real revocation behind a false one, also after the key was revoked.

| option | result |
|---|---|
| Clients download the revoked keys | Rejected on paper: the server withholds those too, and a key that is not revoked yet still exceeds its limit. |
| The committee reports a digest | Rejected on paper: 7 of its 15 members collude for about 2% of the clients. |
| The certified epoch lists the revoked clients | Not built. It is exact, but changes a signed format and needs a new certificate for every revocation. |
| **t + 1 key holders, or 17 of 32, send the order** | Exact up to t = 16, and otherwise wrong with a probability of 3.3e-5. It costs up to 17 downloads of a page per online revocation. |

## Unreachable servers

The mesh connects if either end can dial, so a server with a closed port looked healthy until it met another. A dial by
the one member that proposes a join was rejected on paper: the joiner tries members until one succeeds, and one on its own
network would. The joiner now asks members until three agree. A member withdraws only after two tests with six failures and no
success, because a majority of five would let a 20% coalition remove about one of 400 honest servers every ten rounds.

## A network that shrinks

In the simulation, 40 servers with t = 8 left gracefully until rounds stopped, and the organizer then lowered the threshold.

| departures | stopped at | the order, before the change |
|---|---|---|
| 1 per round or two | 24 of 27 members | took effect, and rounds resumed |
| 2 per 3 rounds | 24 of 28 | the same |
| 7 and at once 7 more | 26 of 40 | was never decided: consensus needs 27 |

Notices beyond 20% were refused, and silent members are removed only by commits. Removing every member that gives notice would
leave a handful after a shutdown of all servers. Notices now remove inactive members down to 4t + 1. Consensus among
those needs about 2.7t servers, which is fewer than the 3t + 1 of a round.

On processes, 12 servers grew to 40 and left until 23 remained. The offline machine then refused the order that the status named,
because it knew of only 12 servers. Its bound now follows the invited servers too. Once signed, the order took effect in 0.2 s,
and waiting mail was read two rounds later.

## The rules in detail

This describes commit e3cc622f.

### Admission

The organizer signs a *grant*: an identifier, a name, a one-time public key and an expiry
([admission.rs](../crates/qpost-protocol/src/admission.rs)). An invitation carries the grant, the one-time secret key, the
organizer's public key, the least threshold, bootstrap servers, and a checkpoint of the [chain](../docs/protocol/chain.md). The invitee signs its
own public keys with the one-time key. With the grant, that is its *admission*, of which the ledger accepts one per identifier.

Once a departed server's grant has expired and a retention period has passed, the ledger keeps only its key, unless it is in an
operator's slot, or a restart has removed it with a third of the members. As for rows, at most 6 hours of a stall count. It can return until a new grant uses its identifier.

### The first download

A client downloads all admissions, 278 bytes each, in ledger order, so no request names a contact. If over 1,024 are missing, it uses each page as it arrives
([partial_directory.rs](../crates/qpost-rounds/src/partial_directory.rs)). A later page can replace a device, so it asks a majority of up to 32 random key holders for the
clients that are revoked or replaced. Until the download ends, it neither writes to nor reads from a client that any of them names, and resolves only exact names. After a
[restart](../docs/protocol/restart.md), it waits for the whole directory.

### Operators' slots

An operator grant has one reusable grant per [slot](../docs/organizer.md#add-operators). For each server, the operator signs an
admission and a timestamped assignment, and the ledger keeps the latest assignment of each slot. A replacement thus needs no new
identifier. It counts as a member that has lost its disk, and inherits its disputes. A working member is replaced only if 80% of
the members stay usable, and over k + 2t or all active ones hold all rows. A server whose backup has an earlier address takes the latest one from the ledger, if that address
reaches it. Otherwise it stops.

### Revocations

A revocation names a grant by its identifier and name, and outlasts a restart. Clients download the orders that revoked other clients, and verify their
signatures. After a restart the ledger also lists the orders for clients that it has not admitted, whose joins may have been discarded. A
client then accepts a page of the directory only once t + 1 of up to 32 random key holders, or a majority, have sent its hash.

The revocation of an operator grant refuses its invitation key, and removes its members as far as the ledger can spare them. It is in effect
once none is left. A replaced invitation is revoked by its key, and then counts as expired. A restart that may lose blocks extends the invitations
that were valid in its base state until 30 days after its signature. The revocation of all online keys also ends each monitoring permit
without a later signed time of issue.

Only the ledger can check the expiry and limit of a revocation key. A client therefore asks up to 32 random key holders, and
accepts such a key's order once t + 1 of them, or a majority, have sent it. It holds its mail while it lacks a revocation.

### The operator limit

No operator may run more than 20% of the servers. The organizer is offline and cannot see which invitations were used,
so the check assumes the worst case: all of the operator's slots and invitations count, and only the confirmed servers of the
others that are not absent. It applies at founding and to each later invitation. The operator limit never refuses a revocation,
but the ledger refuses one that leaves fewer than 3t + 1 members.
