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

## Costs

- A message whose successor is saved cannot be cancelled during its resend.
- A message waits for the resend of a deleted predecessor, as for any other. Before, it reported a gap, and the predecessor came late.
- A chunk had 3,740 bytes instead of 4,096, and has 3,600 since the [sessions after a restore](restore-sessions.md) changed.
- Each change of a conversation takes time in proportion to its unshown messages, as before. [Unconfirmed ones](bugs/H191-many-mailboxes.md) no longer count.
