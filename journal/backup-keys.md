# Backup keys

Designed, built and reviewed by models. Nobody has audited it.

**Problem.** Four tests showed lost mail. A restored recipient could not decrypt what followed a further exchange (L13, L43), nor waiting mail after a
deletion (L94). A plain copy of a sender repeated a message key, and a deletion between the two cells lost one (L13).

## Who can read later mail

A restore can read later mail [only if a thief of the backup can](bugs/l13-restored-ratchets.md#open).

| option | result |
|---|---|
| Keep backups unable to | Mail is lost whenever its sender does not return. |
| Encrypt also to the static key | A copy of the device reads everything for good, including deleted texts. |
| A key that only the file has | Chosen. That thief already has the history and the identity. |

The public keys travel inside Olm. Under the pair's static key, a copy of the device could plant one for good. A frame with a full payload and two keys
in each direction grows by 274 bytes, and leaves 1 byte of the body.

## What the model found

The first version passed its 25 directed tests and a review. The [model](message-layer.md) then got recoveries, withdrawals, moved stores and three invariants.

| seeds that failed | cause | change |
|---|---|---|
| 7 of 80 | A restored client stored the secret *and* kept announcing its key, so a copy of that device never lost access. The design and two reviews had missed it. | Generations |
| 9 of 2,400 | A withdrawal arrived in a session that a request had retired, and the sending session kept the old list. | A later list restricts those of all sessions. |
| 2 of 2,400 | That restriction removed the key of an earlier restore of the same file. | It compares files, not keys. |
| 2 of 2,400 | A restored sender answered a request again whose one-time prekey its original had used. | It uses no prekey or session from before its restore. |
| 1 of 5,200 | It could not tell that from a later cell of such a session. | Only a session's first cell counts. |
| 1 of 5,200 | Requests and restores evicted the session of a late cell. | 16 retired sessions stay, instead of 4 in all. |
| 1 of 5,200 | A moved store repeated a pending request under a new identifier, and got two answers to one prekey. | It keeps the identifier. |
| 1 of 5,200 | Cancelling a conversation's first message looked like a deletion under 0.2.0, so a resend erased the secret. | New conversations record that they have none. |
| 2 of 5,000 | After crossing requests or restores, each side sent in a session that the other had retired, so no ratchet advanced again. The old code had this in 1 of 10,000. | A flag in each Olm message, and a request |
| 1 of 2,500 | A restored client that could not reply in a new session fell back to a retired one, which delayed that repair. | It starts another session. |
| 1 of 10,000 | The backup of a restored client without a session lacked its request's prekey, as in the old code. | It is always exported. |

For the first row, announcing no key after a restore would lose mail at a second restore of the same file. A random new key per restore would need
`recover` after each such restore. A hash chain over time needs a coarse unit, within which the same holds. The tree stores at most 32 nodes for a unit of one second.

A model that tested the program then lost a message with the newest backup of a *restored* client, whose absent contact knew only the restored file's key.
A review had asked that no backup contain an earlier secret. A backup with a key now inherits it. While the device has that secret, no text has been deleted
since the restore. The seeded model had missed this, because its invariant covers only the backups before a client's first restore.

## Plain copies

| option | result |
|---|---|
| Inode or birth time | FAT and exFAT assign inode numbers at each mount, so each start from such a drive would count as a restore. |
| Birth time, or else inode | Chosen. Linux has no call that sets it. |

A detected copy starts from the static prekey, so its cells lack forward secrecy until the first answer. Release 0.3.0 gave a moved store that, so
this is a trade. A one-time prekey for copies would have kept it, and passed the old test unchanged. It was not built: a second start of the same copy
would use the erased prekey, and lose mail again.

A disk that is rolled back in place is bit for bit its earlier self, so that remains a limit.
