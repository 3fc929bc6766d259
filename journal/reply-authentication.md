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

## The rules in detail

This describes commit e3cc622f.

### Replies

All servers send their shares of whole rows. Otherwise the reply quorum q and another 3% of the key holders do, and the others only announce theirs. Once the gateway has
the shares, it reveals a seed from the client's upload, and requests that checksum of each announced share. With the syndromes of
the pads, it locates wrong shares. If fewer than q are correct, it requests all shares, and tests them with a second seed. A
second gateway gets other seeds, since the first could reveal them early.

The gateway interpolates once q + t holders agree, all have answered, or a timeout ends. The client subtracts the pads, and
divides by its secret factors, which turns any remaining error into a random one. Only decryption authenticates a body.

A reply always has the same size. It reports the fetch as decoded, with the numbers of agreeing and wrong shares, as undecodable, or
as deferred. That depends only on errors. Of two attempts, the gateway sends the first decoded reply, and at most one earlier failure.

### Altered replies

t servers can move their shares to another codeword that keeps q - 1 honest ones. The other honest shares then look wrong. A client
therefore classifies each reply ([outcome.rs](../crates/qpost-protocol/src/reply/outcome.rs)), and keeps a score
([width.rs](../crates/qpost-rounds/src/width.rs)).

| reply of half rows | with 500 servers | score |
|---|---|---|
| *Verified*: q + t shares agree. | 442 agree. | -4 |
| *Suspect*: it is undecodable, or fewer agree and over t / 20 are wrong. | 6 are wrong. | +12 |
| *Unverified*: any other decoded reply | | 0 |
| Unverified, and its canary is zero. | | -1 |
| Its canary is not zero. | | +12 |

A *canary* is a secret random pair whose polls are dummies whatever mail waits there. Its sum in the first part is exactly the servers' error.
After 8 unverified replies, one fetch in 16 has a *routine* canary, which delays 1% of the cells by one round. Only its gateway learns that it has no
second part. While the score is positive, every fetch has a canary, and keeps its second part. Verified replies end the canaries.

With 500 servers no reply of whole rows is verified, and 37 of 450 repliers can alter one without a wrong share. An altered canary therefore limits the next 128 fetches
to half rows. Each later fetch of whole rows has a canary, until 24 were intact.

The score rises once per fetch at most. Above 24, which takes three gateways, the next 32 fetches with polls are narrow. They stay narrow while
most replies are suspect or have over 29 wrong shares.
