# Receipts

## Problem

A receipt or a session request is a cell that the user did not write. It shows its recipient that the sender was online
and idle in that round, and how far it has read. Release 0.1.0 sent both to any admitted client that had sent a cell, and
sent session requests at once. Any adversary with one client could thus probe any user.

Without receipts, a sender cannot tell a recipient that has read a message from one that was away until it expired.

## Who is answered

| option | result |
|---|---|
| Everybody | The probe above. |
| Receipts only inside replies | A contact that only reads never confirms, and never starts forward secrecy. |
| **Contacts that the user has written to or accepted** | Others get no cell at all. |

The sender knows that it is accepted once any payload arrives from the recipient. One from release 0.1.0 proves nothing,
so payloads now end in a version byte. Treating earlier peers as accepted was simpler, but would have kept earlier probes working.

| for a recipient that has never answered | result |
|---|---|
| Expire after three retention periods | `expired` for a message that was read. |
| Send once | An absence of one period loses it. |
| Resend forever | A daily report to a silent editor makes the sender's load grow without bound. |
| **Send three times, keep `delivered`, and resend when the recipient answers** | No false state and no loss. After an absence of three periods, a message can arrive behind later ones, which show the gap. |

Session requests were the harder half: a restore at either end made cells undecryptable, and only a request repaired that.
But a pair without an answer never leaves the first chain, whose keys follow from the static prekey. So the recipient derives them
again, and needs no request. The library skips at most 2,000 keys, so such a sender starts a session every 1,024 cells.
One case remains: a recipient that is restored from before its own answer. Its user is told to accept the contact.

## When

| option | result |
|---|---|
| A fixed delay | When the row count still followed the real cells, a model linked steady pairs with accuracy 0.83 after a day at 400 clients. |
| A random delay of hours | The signal was spread but remained, and a small network waited for hours too. |
| Cover cells to the sender itself, which receipts replace, with p = columns / (2 × clients) | Release 0.1.0. It hid receipts from the row count, which no longer needs it, because every cell is published. |
| The same formula with 12 columns | p = 1/833 at 5,000 clients: a mean of 14 online hours per receipt. |
| Secret slots with p = max(1/40, 8 / clients), for the oldest due receipt, in rounds without a message | A contact's receipt was late whenever the user wrote to others or owed them receipts. The rate also rose with the number due. |
| The same, but a slot goes to a receipt even when mail waits | The queue of receipts still shows other contacts' mail. |
| One slot for each admitted client | It reveals nothing, but a contact waits 5,000 online rounds. |
| **One slot for each accepted contact, in a cycle of 40 rounds** | Independent of other mail up to 32 contacts. Beyond that the cycle grows in powers of two. |

A client sends one cell a round, so the slots of n contacts cannot all have a rate above 1 / n. Some dependence on n is thus inherent.
Contacts keep their index in the order of acceptance, so a new one moves no slot. The permutation is new in each cycle: a fixed one would
never serve some contacts of a user who is online at the same time every day. A test compares the rounds of one contact's receipts and session requests
while the user is idle, sends constantly, or owes receipts to others.

Session requests first waited for their contact's slot too, which takes up to two cycles. With a retention of 10 rounds and a cycle of 15,
simulation seed 1627 lost a message: all three copies were undecryptable for a restored recipient. Lengthened cycles now have shared slots for
requests, whose use depends on other contacts' requests, but on no receipt or message. Other changes had already made that seed pass. Its workload
with 40 seeds had the last read in a median round of 33 and at most 40 before, and 27 and 35 after. The message expires in round 41.

## When a sender resends

Equal timeouts made the resends of a burst form the same burst. Each pair now has a secret jitter j, up to half of the retention period R.

| option | result |
|---|---|
| Later, after R + j | The recipient abandons a gap after R, so later messages would be read first. |
| Earlier each time, with more resends to cover three periods | A recipient that sends no receipts polls five copies instead of three. |
| A jitter per message | Short messages no longer share a cell, and lose their order. |
| The recipient reports unread cells | It cannot name their senders, and the report would show its backlog. |
| **After R - j, and then R + 2j** | Three copies, as before. In the model of 5,000 online clients, all of a burst of 1,000 is read within 8 days by a recipient that is online for 4 hours a day, although its senders are all online in the same round of each hour. Without jitter, 397 are. |

## What silence shows

A message to a recipient that had answered before became `expired` after three silent retention periods. With one slot per contact,
that was often false. By calculation, a recipient that is online for 10 rounds a day misses all of a contact's slots for 21 days
with probability 18% if it has 33 contacts, and 97% if it has 5,000.

| option | result |
|---|---|
| Give unused slots to due receipts | A receipt's time shows other contacts' mail again. |
| Shorter cycles | No rate exceeds 1 / n, so 5,000 contacts still leave 96%. |
| The recipient states its cycle, and the sender waits longer | It reveals the number of contacts, and no timeout covers unknown online times. |
| **Treat every silent recipient like one that has never answered** | No false state, and one rule fewer. No slot moves. |

The sender is told at the same time as before that the message is unconfirmed, and may have expired unread. The recipient still counts
its expired cells, and sees the gap. Its next answer confirms the message or has it resent, so three missed copies are no longer a loss.
Receipts are no more frequent than before, so such a recipient still polls up to three copies.

## What is left

These figures are calculated, not measured, for rounds of 60 s.

- A receipt names what has been fetched, and other cells in the same column delay that by 2 rounds each. A contact that writes in every
  round can thus estimate the user's backlog. Hiding that would delay every receipt by the longest backlog.
- A message waits for the turns of other recipients, and for slots. Slots take at most 80% of the rounds, if 32 contacts write constantly.
- Such a contact gets up to 36 receipts a day, and knows that the user's mailbox sent nothing else in those rounds. If it also knew the
  rounds of c cells of one unknown sender, it would exclude the user with probability up to 1 - (39/40)^c.
- Senders that are only ever online in the same rounds still form bursts.
