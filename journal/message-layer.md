# The message layer

A model designed, wrote and tested this, and another model reviewed it. The [rules](../docs/protocol/messages.md) are the result.

## The problem

Release 0.3.0 fixed a message's predecessor when it was queued. A cancellation therefore needed a *tombstone*, an abandoned message a
*floor update*, and a deleted message a second outbox. Each was a cell that could expire. Over ten fixes in a row each left another
case, and L157, W132, W160 and H164 were open. Receipts named ranges, so a restored sender had to ignore them.

## Options

| question | option | result |
|---|---|---|
| When is a header fixed? | At queueing | Needs tombstones. |
| | Once all earlier messages are delivered | Any message can be cancelled, but a stall saves 1 text instead of 3, and late confirmations leave cells empty. |
| | **When it first leaves** | Every cell saves a text. Only the end of the chain can be cancelled. |
| What if a cancelled message arrives after its replacement? | Show it late | The first design. It undoes an earlier fix: a withdrawn text would follow its correction. |
| | Drop whatever the chain has skipped | Loses the saved messages of a restored sender's original. |
| | **The next header lists it** | 16 bytes, and it cannot expire apart from its successor. A range covers only one run's identifiers. |
| How does a recipient know of a possible restore? | A flag on the first text after a start | Must be stored, and passed on at each cancellation. |
| | **The run's tag in each identifier** | No state |
| How does a sender learn of a gap? | A receipt list omits a message | Lists are cut to fit, so reading two cells in reverse order causes resends. |
| | **A bit in the receipt** | 9 bytes per receipt instead of 8 |
| Which KEM seals? | X25519 | Needs a second key in each admission. |
| | **DHKEM over ristretto255** | About 100 lines on the traits of `hpke`. Some of their items are hidden from its documentation, and may change. |
| How is a sealed copy erased? | Store it under the text key | Each deletion encrypts all of them again. |
| | **Store only its encapsulated key there** | 32 bytes each. The receipt of a deleted message still rotates that key, which encrypts the conversation's remaining texts again. |

Brotli, on one core of an AMD EPYC under other load, with 500 of the lab's random texts of 4,096 bytes, and 4,096 bytes of a guide:

| quality | random texts | guide | time per random text | 64 KiB |
|---|---|---|---|---|
| 5 | 3,269 to 3,606 | 1,858 | 3.9 ms | 31 ms |
| 9 | 3,234 to 3,304 | 1,826 | 8.7 ms | 48 ms |
| **11** | 3,230 to 3,308 | 1,565 | 5.2 ms | 78 ms |

## What failed

- **Ordering by identifier alone.** A burst runs identifiers ahead of the clock, and a new device's clock can be slow, so a restored
  sender's texts can have lower identifiers than its original's. Branches now go by submission round.
- **That order for late messages.** The model showed a late text after a newer one of the same poll, in 5 of 900 seeds.
- **Using it only to sort what one poll shows.** A waiting text of the later branch still blocked the earlier branch, in 2 of 1,500 seeds.
- **Taking that round from the cell.** A resend by a third copy then moved the oldest branch to the end, in 2 of 700 seeds. The header has it now.
- **Resending only messages after a rollback.** A lost session request or receipt then cost a timeout, which a sweep of 10,000 seeds showed.
- **A limit on decompression per message.** The reviewer noted that 33 texts of 64 KiB then fit one cell, so that any client could
  write 3 GB a day to another's disk. Padding now limits the ratio to 16.
- **Taking the floor of an old payload like a new one.** It is only a lower bound, so a newer cell lowered it, and mail that was in
  flight at the upgrade waited for a timeout.
- **Faults that hit all mailboxes of a round, and are reported at once.** No seed then noticed a message that was reported as saved
  before its predecessor. The removed rules showed this gap in the model.

## Removed rules

Fourteen rules of backups and sessions had only a directed test, and two of files had none. The model now detects each removal.

| addition | rules |
|---|---|
| Scenarios with frequent restores, interrupted backups, and long files | `KeepConfirmedKey`, `KeepReceivingKeys`, `LimitUnconfirmedFiles` |
| Invariants on the backup secret, kept cells, withdrawals, requests and files | Seven |
| *Probes*, in which copies of both clients play a thief, a trial run or a second answer from the run's state | Six |

No rule was redundant. 1,000 random seeds each did not find `StateFirstUseOfKey`, `StateFirstUseOfPrekey` or `RenewPrekey`, so those depend on probes.
No removed rule violates `PrekeyIsAnsweredOnce`, so nothing shows that it can fail.

The ordinary seeds 100000..100800 passed. A run of 10,000 has not been repeated with these checks. Of the seeds 100000..100600 with frequent restores, 100013 violates `PromptRequest`. That is a false alarm: its cell decrypts in the displaced session, which the
check ignores. Asking whether the ratchet from before the fetch decrypts the cell corrects it, and the seed is now a test.

## Costs

- A message whose successor is saved cannot be cancelled during its resend.
- A message waits for the resend of a deleted predecessor, as for any other. Before, it reported a gap, and the predecessor came late.
- A chunk had 3,740 bytes instead of 4,096, and has 3,600 since the [sessions after a restore](restore-sessions.md) changed.
- Each change of a conversation takes time in proportion to its unshown messages, as before. [Unconfirmed ones](bugs/H191-many-mailboxes.md) no longer count.

## The rules in detail

This describes commit e3cc622f.

### From a text to parts

1. A text of up to 64 KiB is compressed with Brotli if that shrinks it, and padded to at least a sixteenth of its length. A
   recipient decompresses no more than that. Messages share no context.
2. It is *sealed* to the recipient's message key with HPKE: the base mode, a DHKEM over ristretto255, HKDF-SHA-256 and
   ChaCha20-Poly1305. The sender keeps the result beside the text until the receipt, and cannot decrypt it.
3. That is cut into *chunks* of 3,600 bytes. A *part* is a chunk with its message's identifier, its index, the number of parts, and
   4 bytes that name its sealing. A backup has no sealed messages, so a restored sender seals again, and two sealings must not mix.

The last part has the *header*: the predecessor's identifier, a sequence number, the time of writing, the round in which it
first left, and the identifiers of cancelled messages. An identifier is a time in seconds that always increases, and a random tag of the *run*, which is one opening
of the store.

| bytes, at most | a payload with a full part |
|---|---|
| 24 | Version 3, round, floor and lengths |
| 18 | Two receipts. Further ones fill any free space. |
| 20 + 88 + 3,600 | Part, header and chunk |

A message can be the caption of a [file](../docs/protocol/files.md), whose chunks follow in the space that no text needs.

### The sender

1. **Send** oldest first, without waiting for any outcome. A header is fixed when it first leaves. A message is reported as `saved`
   or `delivered` only together with its predecessors.
2. **Cancel** removes a `queued` or `resending` message, unless the header of an uncancelled successor has left. Both can then be
   cancelled together, if neither is saved. The next message takes its predecessor and sequence number, so no uncancelled header
   names a cancelled message. One whose header has left may still arrive, and the next header lists it, for up to 3 runs.
3. **Delete** cancels the messages that were never saved, newest first, and keeps the others sealed. Those are erased at their
   receipt, a period after two unanswered resends, at a block, or within a sixteenth of a period after a revocation.
4. **Confirm.** A *receipt* names one message. None is ignored, also not one for a message that only another copy has sent.
5. **Resend** the parts of a failed cell. Resend a whole message at these events, unless its recipient is revoked, replaced or
   blocked:

| event | resent |
|---|---|
| A restart loses rows. | Each message or receipt whose delivery was confirmed at a row count above the first lost row, and an unanswered session request |
| A session request | All |
| A receipt says that its message followed a gap. | The earlier ones that have not been resent since |
| No receipt | After half to one period, and again after one to two more. Each pair has its own secret delay, so that a burst does not form again. Each cell from the recipient restarts this count. |
| Still none, a period later | The message is *suspended*. It is resent two to four periods after the second resend, then at intervals that double, and at once when the recipient answers. That is at most 7 copies in 52 periods. |

Each payload has the *floor*: the lowest identifier of a message that has no receipt, and is neither suspended nor erased.

### The recipient

6. **Show** a complete message once its predecessor is shown, or is below the floor of the newest cell. If the predecessor is
   missing, the message and later ones first wait for the sender's unread cells up to its own row and that of the floor. The first
   message that a run writes waits likewise, but only for cells that are about to be polled, since that run may follow a restore.
7. **Otherwise withhold it** for a period and 16 rounds, or for a further period while cells are unread. The user is told, and can
   reveal it.
8. **Keep the order.** Showing a message first shows the complete ones with lower identifiers. Of two branches that a restore has
   caused, the one that was submitted earlier goes first.
9. **Report a gap.** A message whose predecessor is missing reports the difference of sequence numbers, at least 1. That is exact
   unless the sender was restored or a cancelled message has arrived. A late message reports none.
10. **Drop** a message that has been shown, and one that a header has listed as cancelled. A restored sender's later submission of
    the latter is shown. An incomplete message is dropped after two timeouts of rule 7, unless a cell is unread.

Each shown or repeated message gets a receipt, and later cells repeat the latest 64. Receipts are due for a cell of their own after
4 rounds, at most once in 16 rounds, in the contact's [slot](../docs/protocol/end-to-end.md#what-a-cell-carries). Such a cell holds about 430. Beyond
4,096 waiting ones, the oldest wait for a resend.

### Disappearing

Once a user has set a conversation's *lifetime*, each sealed message starts with its sender's setting: that lifetime, and a version,
which is the time of the change, raised above the previous version. A recipient adopts a higher version, or the shorter lifetime of
an equal one. It limits a peer's version to a day ahead of its clock, and raises a lifetime to 10 s. A message gets only the lifetime
that it carries. At [its time](../docs/checkpoint.md#disappearing-messages), it is deleted by rule 3. In a [group](../docs/protocol/groups.md), only the owner's setting is adopted. Another writer's applies to its own message.

### Earlier releases

The first opening converts a store. Messages keep their identifiers and states. A cancellation of release 0.3.0 leaves the chain,
and the message after it is resent with a new header. On a full or read-only disk, reads convert in memory until a write succeeds.
Payloads of all releases are read. Their receipts confirm only the message that they name.
