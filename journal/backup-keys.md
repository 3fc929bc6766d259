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

## The rules in detail

This describes commit e3cc622f.

### Backup keys

Each backup draws a secret, which is written only into its file. It gives one X25519 key pair for each *generation*
([backup_secret.rs](../crates/qpost-messaging/src/conversation/backup_secret.rs)).

1. **Creation.** The client checks its passphrase, and stores the public key of generation 0 before it takes the snapshot. The key is
   *confirmed* once the file is durable, and withdrawn if the write fails.
2. **Announcement.** Each ratchet message and session request lists two keys: the newest, and the newest other one, preferably a
   confirmed one. So every ratchet key or prekey is either in the backup, or is announced with the backup's key.
3. **Content keys.** Each Olm plaintext starts with a new *frame key*. It gives the ChaCha20-Poly1305 keys of the sender's list and of the
   payload. Only the latter, the *content key*, is also encrypted to each of the recipient's listed keys, with HPKE and bound to the pair key.
4. **Binding.** A list belongs to the ratchet key or prekey with which it came, and only the chain that answers that key uses it
   ([announcements.rs](../crates/qpost-messaging/src/conversation/announcements.rs)). The highest chain index wins, and a list
   loses the files that a later one of another session lacks. Only the current session's own keys authenticate a list. A key that a copy of
   either device plants thus ends at the next exchange.
5. **Withdrawal.** `forget-backups` empties the list, and sends it in each accepted contact's [slot](../docs/protocol/end-to-end.md#what-a-cell-carries)
   until it is delivered, and again after a restart of the network that loses its row. A restored contact that reads it only through
   its own backup applies it once its session request is answered.

### Restores

A restored client never sends with the backup's ratchets, and answers no key from before its restore.
Its own first cells are therefore [opening cells](../docs/device.md#what-a-seized-device-reveals).

It sends a session request with a new prekey to each accepted contact with which the backup had a session, unless a cell has been exchanged by then.
The restore may be only a trial. So until the client replies, each cell of the contact has a second Olm message, in the session that the request has
displaced. The original decrypts that one, and no older backup or copy regains access. A cell that only the following keys decrypt also causes a request.

| key | decrypts | erased |
|---|---|---|
| The backup's earlier ratchet states | What answers a ratchet key of the backup | At a deletion in that conversation |
| Its current ratchets, without sending keys ([backup_ratchets.rs](../crates/qpost-client/src/store/backup_ratchets.rs)) | The same, except cells that the client has read | Once a row from after the backup has expired or is lost, and the mail that waited then has been read |
| Its secrets of the generations before the restore | What answers any later key | At any deletion, at a resend of a deleted text that they decrypt, or after one retention period, or two while cells wait |

The client announces only this backup, with the Unix time of the restore in seconds as the generation. It lacks that secret, which a
later restore of the file gets. The time is the device's own: with a slow clock, such a restore
needs `recover`, and a fast one stores the secrets of restores up to its time.

A new backup with a key inherits the secrets that the client still has, because an absent contact knows only the restored backup's key.

### Recovery

A client keeps the cells that it cannot decrypt: 512 per sender and 4,096 in all. Beyond that it drops the oldest, first those of
senders that are not accepted. Their notice ends when the run that sent them answers the session request, and thus resends.
Once the user has dismissed the notice, a cell is removed two retention periods after its arrival.

`recover` tries a file's secret and ratchets on them, and stores neither. The payloads follow the ordinary [rules](../docs/protocol/messages.md), so
no message is shown twice or after its deletion.

### Plain copies

The store records its file's birth time, or its inode number if the file system has no birth times. If that changes, the client counts
as restored, but keeps all receiving keys, for up to 16 earlier sessions per contact. A store of release 0.3.0 or earlier records it at its
first change after the upgrade. The replacement of a removed store counts as restored too.

A disk that is rolled back in place, or files that are overwritten with older ones, cannot be detected. They repeat keys.

## The effects for a user

This describes commit e3cc622f.

### What a backup can read

**Your two newest backups decrypt the mail that you receive later**, also for a thief who has the file, its passphrase and the recorded
cells. Changing the passphrase does not end that. `client status` and the page list their dates.

```sh
qpost client forget-backups --dir client
```

This tells your accepted contacts to stop encrypting for all existing backups. Stay online until the status lists none that is not told yet.
A blocked contact is told once you unblock it, and one that stays offline for a whole retention period only by your next message or receipt.
Repeat it if you return to an earlier copy of the directory. Any backup also decrypts what each contact sends until your first exchange after it.

`client backup` therefore asks for the passphrase even while the client runs. Without it, or on a read-only disk, it says that the file has no
key for later mail. Backups of release 0.3.0 and earlier have none either.

A restored client keeps the key for the mail before its restore until your first deletion, or for one to two retention periods. Backups from that
time inherit it, and later ones cannot. So **keep the restored file** for `client recover` until each contact has been online.

**To test a backup, restore it and read it with `qpost inbox`, which sends nothing.** `client run` would send receipts, after which the original needs `client recover` with that
file, or a resend, for those contacts' next messages. Then remove the restored directory, because its key also reads the original's new mail.

### Missed mail

`client status`, `inbox` and the web page count the cells for this device that it could not read. An *expired* one left retention
before the device fetched it, or a restart discarded its row. It may have been a message or a receipt. Its sender is named, unless
it expired before the device had learned who sent it. During the search after an overflow
the commands give a range, and after a reset of the mailboxes or a restart of 0.2.0 the count can be too low. An *undecryptable* one follows a restore at either end.

Senders resend these messages by themselves. One who has restored a backup from before the message cannot, so ask contacts who
did. `inbox` and the page name the sender and the time of undecryptable cells, and a backup can have their keys:

```sh
qpost client recover --dir client backup.bin    # or Backups, in the page
```

Use it if you have deleted a conversation before all waiting mail had arrived, or have restored an older backup or a plain copy. A script supplies the
file's passphrase in `QPOST_BACKUP_PASSPHRASE` if that differs. The client keeps up to 512 such cells per sender, also after a deletion. After
`contacts --dismiss`, it removes those older than two retention periods. Whoever has both the unlocked device and such a backup can read them.
