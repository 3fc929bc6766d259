# The client's encrypted store

## Problem

A seized device must reveal no text and no contact without the passphrase. With it, the device must still not reveal a
deleted text or an old ratchet key. `redb` writes copy-on-write, so every old value stays in a free page for an unknown
time. The store must survive a power loss, and thousands of clients share a machine in the lab.

Only the chosen designs were built. The others were rejected on paper.

## Encryption

| option | verdict |
|---|---|
| Encrypt each value | The keys show the peers' identifiers. Hashed keys still show the size of each conversation, and lose their order. |
| One encrypted file, rewritten at each commit | Each round would cost as much as the whole store. |
| A wide-block cipher per page, without expansion | No authentication, and `redb` may panic on a damaged page. |
| **XChaCha20-Poly1305 per page, under `redb`** | 1% larger. Nonces are random, so a restored copy repeats none. |

An authenticated page is lost entirely if one sector of it is torn, which matters twice. The header is overwritten in
place, so it is stored in a single sector. And recovery reads the torn pages of an unfinished commit, and expects a wrong
checksum instead of an error. Two-phase commits would avoid that, for a second fsync in every round. Instead, a page that
fails authentication reads as zeros during the first phase of a repair, and is an error at any other time. That
[lost mail](client-device-faults.md#a-damaged-page), so commits now have two phases.

Every store is encrypted, under a random key in `identity.key`. The passphrase encrypts only that file (Argon2id, 64 MiB,
3 passes). There is thus one code path, a change of passphrase is atomic, and a client without one pays for no Argon2.
The file's checksum tells damage from a wrong passphrase.

## Erasure

| option | verdict |
|---|---|
| Copy the live records to a new file | Costs the whole store and stops the rounds. Ratchet keys change with every cell. |
| Zero the free pages | `redb` does not tell its backend which pages are free. |
| Ratchets in files of their own | Not atomic with the outbox, and an extra fsync before real cells only, which shows in their timing. |
| A new random key per change | The same extra fsync, since the key must be durable before the commit. |
| **Two hash chains per peer, in slots that are overwritten in place** | The next key follows from the stored one, so the commit comes first and the overwrite second. |

Texts are encrypted under one chain, which advances at a deletion. The ratchet is encrypted under the other, which
advances at each change. After a crash the slot is at worst behind, and is hashed forward; the older key then remains
until the next change. A ratchet that cannot be read starts again, as after a restore.

## Recovery time

After a crash, `redb` reads the whole file three times unless each commit has saved its allocator, which takes a second
fsync. The store does that from a length of 8 MiB on. The figures are in [stored-data.md](../docs/performance/stored-data.md).

## A regression of `inbox`

Accepting and blocking added a lookup of each sender, which opened the store again, and a lookup of the sender's state for each message.
With 10,000 messages from 500 senders, `inbox --json` took 1.40, 1.38 and 1.54 s. One request for all senders, one state per sender, and
escaping the output once gave 0.20, 0.21 and 0.21 s in alternating runs. The three changes were not timed separately.

`search` still takes 4.1 s for 100,000 messages. More than half of that decrypts data, since it looks up each message through a page cache of 128 KiB.
