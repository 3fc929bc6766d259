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

## The page's sessions

This describes commit e3cc622f.

### The web page

Until the client runs, `qpost open` serves a setup page on another port. Its link has an AES-GCM key, under which each request and response is
encrypted, so a program that takes the port later gets no invitation or passphrase from that page. A reload loads that program's own page, which could ask for them.

A link has only a login code, which works once, for five minutes. The page exchanges it for the token. At the first failed request
it drops the token and hides all messages, since another program may have the port. For 7 days it can get the next token, encrypted with AES-GCM under its
session key, which is never sent again. After a passphrase change that also takes the page's X25519 private key, which no file of the
client has. The store keeps the public keys of the latest 64 sessions. A change ends the others at the client's next start, as it does
a session that began on a full disk, or in a browser without X25519.

The page creates only text nodes, under a strict Content-Security-Policy. It saves a file as plain bytes, and on request shows it as
an image if its first bytes are those of a JPEG, PNG, GIF or WebP. It uses no cookies, cache, spell checking or
translation, and its title and URL name nobody.

`qpost web --open` passes the link in `login.html` in the client's directory, which only the owner can read. If the browser's
sandbox hides that file, paste the link.
