# Cover cells

## Problem

Servers discard dummies, so the public row count is the number of other cells, rounded up. Receipts were sent at a fixed
delay in the recipient's online rounds. The count thus correlated with the joint presence of a steady pair, and a model
linked such pairs with accuracy 0.83 after a day at 400 clients. `docs/linking-test.md` has the figures.

## Options

| option | result |
|---|---|
| Publish every cell | No leak, also from replies. At 5,000 clients a round has 20 rows instead of 1 or 2. |
| Receipts only inside replies | A message without a reply is sent three times and expires, and never gains forward secrecy. |
| A random delay of hours | The signal is spread but remains, and a small network waits for hours too. |
| Cover cells without a recipient | They would cost no poll, but validation requires a kept cell to have a one-hot address. |
| **Cover cells to the sender itself, which receipts replace** | Receipts add nothing to the count. The cover fills half a row per round if every client is online. |

The rate is p = min(1, columns / (2 x clients)): 1 up to 8 clients, and 1/39 at 5,000. A client has cover cells only
while it is online and polling, so they cannot fill its mailbox during an absence. They take p of its 6 polls per round.

The schedule is a PRF of the client's seed and the round. A test can therefore require the same kept rounds with and
without receipts. The number of clients comes from the entry committee's status. A committee that lies about it can
delay receipts or raise the rate, but cannot make the schedule depend on messages.

## Backlogs

At the cover rate, a client sends 1,106 stand-alone receipts in a retention period of 43,200 rounds. An editor can owe
more, and its senders would then resend and expire messages that it has read. With receipts due to n peers, an idle round
therefore carries one with probability max(p, 8 n / retention). A test drains 5,000 within one retention period.

Up to 138 peers this is exactly p. Above that, one more peer raises the probability by 1/5,400 for thousands of rounds,
where a fixed delay raised it by 1 in one known round. That residual leak is not measured. A deadline for each receipt
was rejected, because it is a fixed delay again.

## Cost

`read` and the start of forward secrecy come a mean of 39 online rounds later at 5,000 clients, unless the recipient
replies first.
