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
| **Secret slots with p = max(1/40, 8 / clients)** | The earlier rates at both ends: 1 up to 8 clients, and 1/39 at 5,000. |

The schedule is a PRF of the client's seed and the round. Session requests now wait for a slot too.

A client has about 1,080 slots in a retention period of 43,200 rounds. An editor can owe more receipts, and its senders would then
resend and expire messages that it has read. With n due, an idle round therefore carries one with probability
max(p, 8 n / retention). Up to 135 that is exactly p, and a test drains 5,000 within one period. Only accepted contacts count in n.

## What is left

These figures are calculated, not measured, for p = 1/40 and rounds of 60 s.

- An accepted contact that writes constantly gets a receipt every 55 rounds on average, or 26 a day.
- Each shows that the user sent no message in that round. Suppose that the contact also knew the rounds of c cells of one
  unknown sender. It would exclude an innocent user with probability 1 - (54/55)^c: 31% at 20 cells, and 92% at 140.
- Giving a slot to the receipt even when mail waits would remove that, and delay up to 1 cell in 40 by a round. It was not built.
