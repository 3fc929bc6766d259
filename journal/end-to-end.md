# End-to-end encryption, order and receipts

## Problem

Every kept body is published beside fillers, which are uniformly random field elements. A body that can be told from a
filler reveals the exact number of real cells, and any structure in it may reveal more. The body must also carry 4,096
bytes of text, authenticate its sender, name the sender to nobody but the recipient, and decrypt in constant time
although the recipient has 5,000 possible senders. A client can crash at any point, or be restored from an old copy,
and cannot detect the restore.

Only the chosen designs were built. The others were rejected on paper, for the reasons given.

## The envelope

| option | verdict |
|---|---|
| Pair keys only, found by trial decryption or by the tag | 5,000 key agreements at start-up, and 5,000 trials per cell. |
| An X25519 ephemeral key in the clear | Half of all 255-bit strings are not on the curve, so one test identifies half of the fillers. |
| Elligator 2 on X25519 | The key must also cover the cofactor, and `x25519-dalek` has no inverse map. |
| Elligator Squared on ristretto255 | Uniform, but 64 bytes. |
| **One ristretto255 Elligator preimage, by rejection** | 32 bytes, prime order, and `curve25519-dalek` has the map and its inverse. |

The inverse map returns 16 candidates, of which 8 exist on average. Choosing among the existing ones is wrong: it
favors strings whose point has few preimages, which anyone can count. The sender instead draws a key and one of the 16
indices, and starts again if that candidate is absent: 2 attempts on average. A test compares the preimage counts with
those of random strings.

Packing has two more pitfalls. 1,121 elements hold 4,343 bytes and 7 bits, and zero padding would mark the last element,
so the ciphertext fills 1,120 elements exactly and the last is random. A 31-bit chunk equals the modulus in 1 body of 2
million; the whole body is then drawn again, since reducing the chunk would lose data.

| bytes | content |
|---|---|
| 32 | representative of the ephemeral key |
| 16 | authenticator: keyed BLAKE3 of the representative and the content, under the static key of that direction of the pair |
| 24 at most | version, sender, kind of frame, run, serial, session, length |
| 57 at most | Olm's header and MAC |
| 4,192 at most | Olm's ciphertext: 15 random bytes, up to 80 for round, floor, receipts and fragment header, and 4,096 of text |
| the rest | zeros |
| 16 | ChaCha20-Poly1305 tag, under the ephemeral-static key |

The ephemeral key alone opens the envelope, which names the sender; one more key agreement verifies it. Each cell has a
new key from the entropy source, so no counter can be reused after a restore, and a resend shares nothing with the
original. A signature would cost 48 more bytes and let a seized phone prove to others who wrote what. The price is that
whoever steals a client's key can impersonate others to that client, and can open its past envelopes. The ratchet inside
the envelope protects their text. A dummy is sealed to the client itself by the same code.

Sealing took 1.4 ms and opening 0.14 ms (mean of 1,000, test profile, one run on a machine with three runnable
threads per core), without the ratchet.

## The ratchet

`vodozemac` implements Olm, a Double Ratchet. Its source sets three limits: 40 skipped keys per chain, a gap of 2,000,
and 5 receiving chains. This network fetches batches of 256 cells in random order, and has no server for prekeys.

**Starting a session.**

| option | verdict |
|---|---|
| A handshake before the first text | The sender could not go offline once its first message is saved. |
| Olm's own handshake | Its pre-key message adds three keys, over 100 bytes. A full cell has 8 to spare. |
| A new session at each start, from a prekey that the peer advertises | No key repeats after a restore. But the prekey must outlive the session's first chain, and a reporter who opens the client, sends and closes it sends only first chains. |
| **A root key from the pair's static key, through the library's low-level constructor** | Every message has the short header. Cells before the first reply or receipt have no forward secrecy. |

If both sides start at once, each continues in the session that last decrypted, and both sessions advance. Four are kept.

**Order.** Decrypting on arrival would discard keys whenever a cell overtakes more than 40 others. Keeping an old copy of
the session for the stragglers would keep the keys of read messages. So each message has a serial number outside the
ratchet, and waits in the store until its predecessor is decrypted or no earlier row is left to poll. Messages are shown
in order anyway. A test reads 2,304 cells in shuffled batches of 256 without a resend.

**Failure.** A recipient that cannot decrypt an authentic cell sends a request with a one-time prekey, at most once in 16
rounds. The sender retires its sessions, starts one from that prekey, and resends all that has no receipt. The request
names the failed sessions, so a backlog of failures causes one resend. Falling back to the static key would have been
simpler, but a server could then end forward secrecy by replaying a cell. Replays are dropped by their digest, because
to the ratchet a replay and a restored sender's new message look the same.

**Restores.** `client restore` drops the ratchets, so no key repeats. A copied directory cannot be detected, and repeats
Olm's message keys, from which Olm also derives the CBC IV. Each plaintext therefore starts with 15 random bytes, which
act as the IV, and the envelope's key is new in any case. The recipient has erased those message keys, so the failure
path follows. It needs the sender online once more.

Only the first cell with a repeated key decrypts. In 2 of 1,160 simulated runs, the recipient fetched both at once and took
the newer one, which lost a saved message that the restored sender no longer had. Each cell therefore names its run: the
round of the first cell to that peer since the sender's store was opened. Earlier runs are decrypted first, and the first
cell of a run waits for the planned polls of its own and earlier rows. Making it wait for every pending cell would let one
junk cell delay the first message after each start. Keeping the used keys would have read the two out of order.

**Randomness.** The library draws ratchet keys from the operating system, which would make a seeded simulation
unrepeatable. The client therefore passes the root key from one Diffie-Hellman step to the next itself, and creates one
library session per step. The first version patched the step into the library's serialized session, whose layout is
private. A session that is kept for its receiving chain must not keep the root key, which would yield the next sending
chain. The only public way to erase it is to let the library take a step of its own, whose output is discarded. Those
random keys reach the disk but not the wire, and have a fixed length. A test converses with an unmodified session of the
library, and another checks that the root key is gone.

**What failed.** The first version started a session from the static key whenever encryption failed. It also misread one
field of the serialized session, so every reply silently took that path. Every delivery test passed. Only the test that
tries to decrypt old cells with the current keys noticed. There is no such fallback now.

## Order and deduplication

| option | verdict |
|---|---|
| Sequence numbers alone | A restored sender reuses them, and its new message is dropped as a duplicate. |
| A new stream identifier at each start | Loses the order across ordinary restarts. |
| Sequence numbers from the clock | Fails when a restore meets a wrong clock, and cannot show a gap. |
| **A random identifier, and the predecessor's** | A restore forks the chain. Both branches are read, and nothing collides. |

The recipient keeps one small record per message read. Sequence numbers remain, to count missing messages and for the
*floor*: the lowest number that the sender may still send. A gap is final when the floor has passed it and no older cell
is waiting to be polled, or after one retention period (two, while any cell is waiting). The next message then shows how
many are missing. If a missing one arrives after all, it is shown late.

## Receipts

A receipt names a message and the first sequence number of the unbroken run that ends in it. A plain "everything up to
n" would mark a message as read that the recipient had skipped as a gap, and the sender would never resend it.

Each cell to a peer repeats two receipts: for the latest message read, and for the latest duplicate. The second is for a
restored sender, which does not know the latest message and would otherwise resend until expiry.

A receipt takes a cell of its own only in a cover round (`cover-cells.md`), if no text is queued, at least 4 rounds after
the message, and at most once in 16 rounds per peer.
Only a fragment causes one, so receipts are never answered. An editor sends at most one cell per round, and thus
receives on average at most one such cell per round, against 6 polls. The delays are a judgment, not a measurement.

A receipt that arrives tells the sender that the recipient was online. A lost receipt costs one resend after retention. So does
one that a late message from before a restore has displaced from the two slots.

## Crashes

State that shapes requests (outcome queries, poll retries) is stored once per round, before sending. The first design
stored it in every transaction. But only rounds with mail have extra transactions, so after a crash an idle client
would have repeated a query that a busy client did not. Results are now idempotent, and both repeat it.

## Message keys of a copied directory

A copy repeats Olm's message keys, under a random first block and inside an envelope with a new key. These ways to make the
inner key unique too were rejected on paper:

| option | verdict |
|---|---|
| Salt the chain key at each start | A run whose only cell is not saved breaks the chain, so a later saved message would need its sender online again. |
| Let Olm encrypt only a deterministic content key, and salt that | It needs about 40 more bytes, and a full cell has 3 to spare. A content key of 15 bytes would nearly fit, and lowers the key size to 120 bits. |
| Salt each message key in a ratchet written here | It fits, but replaces a maintained library by unreviewed code. |

## The rules in detail

This describes commit e3cc622f.

### The envelope

Each direction of a pair has a static *pair key*, derived from the Diffie-Hellman point of the two message keys
([envelope.rs](../crates/qpost-messaging/src/envelope.rs)).

| elements | content |
|---|---|
| 1 | The *mask* of the cell's [table entry](../docs/protocol/sender-table.md#the-table), which is published as 0 |
| 1,120 | The Elligator representative of an ephemeral ristretto255 key, and a ChaCha20-Poly1305 ciphertext: 4,340 bytes at 31 bits per element |
| 1 | The entry's *tag*, which is published as 1 |

The content is `encode((2, sender, frame))`, padded with zeros to 4,276 bytes. The 2 is the version, and the frame is a ratchet
message or a session request. A keyed BLAKE3 under the pair key, cut to 16 bytes, authenticates the representative and the
content. Authenticator and content are encrypted with a zero nonce, under a key from the ephemeral key and the recipient's message
key. The sender draws a new ephemeral key if a packed element would equal p.

The recipient decrypts with its own key alone, and then verifies the named sender. A client builds a dummy with the same code, for
a random key whose secret nobody has.

### The ratchet

Ratchet messages are those of Olm version 1 ([ratchet.rs](../crates/qpost-messaging/src/conversation/ratchet.rs)). Olm's handshake
is not used: a session's root key and first prekey derive from the pair key. Its first chain therefore has
[no forward secrecy](../docs/device.md#what-a-seized-device-reveals).

A cell that is not confirmed as delivered is retried with the same ratchet message in a new envelope, so refusals use no message
keys. It is encrypted again only if its content has changed, a cell of the peer has arrived, or 32 rounds have passed without a
retry.

A recipient decrypts cells in any order. A session keeps 256 receiving chains and 16,384 skipped keys, and one message can skip
262,144. A cell waits for earlier rows only if it would skip over 1,024 keys or fill half of that store, or if it starts a run of
its sender, which may follow a restore. Unless it repeats a serial number, the latter waits only for the polls of dense rows.

If decryption fails, the recipient sends a *session request* with a one-time prekey, at most once in 16 rounds. The sender then
starts a new session, and resends every message that has no receipt. A backup keeps a pending request.

### Which keys are answered

A ratchet key or prekey decrypts one answer, and is then erased. Each states the round in which it was first sent, and a request that names a
further session has a new prekey. A client starts or resumes sending in a session only for a key that is not older than its two limits
([key_ages.rs](../crates/qpost-messaging/src/conversation/key_ages.rs)):

| limit | reason |
|---|---|
| The first round in which it could send after its latest restore | Its original may have answered an older key. |
| The round after the contact's latest answered prekey | The contact may have lost an older key. |

A client's own keys are never older than its limits. So the newer of two keys can always be answered, and the ratchet advances at the next exchange.
Up to 4 sessions per contact can send, and 16 more keep their receiving keys. An unanswered prekey is erased two retention periods after its request has ended.

### Repeated keys

[Restores and plain copies](../docs/protocol/backups.md) repeat no key. A disk that is rolled back in place can encrypt different plaintexts under one
Olm key and IV. Servers see only envelopes, whose keys are fresh. Someone with the recipient's static key sees the Olm ciphertexts, but each
plaintext starts with a random [frame key](../docs/protocol/backups.md#backup-keys), which makes them CBC with a random IV.

To decrypt both cells, a recipient keeps its ratchet from before each of the latest 16 receiving chains. Those states
decrypt only cells since the last deletion in that conversation, which erases them. The key of a resend of a deleted message is erased from each.
