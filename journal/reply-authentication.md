# Wrong replies on the last hop

The polls on this page are those of 0.1.0. [Public windows](public-windows.md) have replaced them.

## Problem

Servers send padded shares of a reply to the client's gateway, which interpolated the first degree + 1. A gateway could add
a position to a mailbox, and the client then stored a snapshot from which no later reply decoded. And one lying server
spoiled nearly every reply of every client. Sizes below are calculated, for 500 servers: t = 100, and a mailbox is 7
sharings of degree d = 173.

## Authenticating a mailbox

| option | verdict |
|---|---|
| Check the power sums that decoding does not need | None are left in a full mailbox. Whether an error is noticed depends on the count, so a retry would leak it. |
| Scale the mailbox by a factor that the client shares | An error in one sum becomes a random error, which an overflowed mailbox still cannot show. It needs 2d + 1 servers. |
| A linear MAC under one key | The servers would know the key, or would need another multiplication. |
| **Each server MACs its padded share, and the gateway adds the MACs** | No extra exchange. |

The gateway sends d + 1 padded shares, and the sum of the MACs of d + 1 + t servers. The client removes the pads, computes
the shares of the other t servers, and recomputes the sum. At least d + 1 of the servers are honest, so a match proves the
polynomial, and the version in the MACs' label. The outcome does not depend on the mailbox. A MAC is 2 field elements.

The reply grows from 2,048 to 4,880 bytes, and a server sends 8 more bytes per client, 40 KB per round.

## Lying servers

A gateway cannot locate wrong shares, because the pads are not a codeword.

| option | verdict |
|---|---|
| The client names servers that the gateway must avoid | 50 liars that take turns spoil 50 rounds, and a bad gateway can frame honest servers. |
| Always send every share | 66 KB of replies per client and round instead of 32 KB. |
| **Send every share for 8 rounds after an error** | The client corrects each reply by itself, and keeps no opinion of any server. |

The client locates the errors in one secret random combination of the rows. A located error extends the 8 rounds. The
request shows only that servers added errors, which they know. A gateway sends a raw reply when all key holders have
answered, or one grace period after it has enough shares.

Poll replies had a surplus of 10% of the servers, which corrects 5%. It is now 20%. That is free at 500 servers, where a
cell takes 4 sharings of 281 lanes either way. At 60 servers a cell takes 32 sharings instead of 27.

One server could also invent a format of degree 0, and so make the gateway send a reply from its share alone. A gateway now
needs more than t key holders for any format.

## Result

With a tenth of 10 or 20 servers altering every reply share, no message took more than 3 rounds from queuing to reading,
against 2 when the same servers send nothing (`cargo test -p qpost-lab --test reading -- --nocapture`). Liars that pause
for more than 8 rounds can spoil one round again each time. A bad gateway costs its own round, since the next round has
another, but it also causes 8 rounds of raw replies.
