# The routing committee is the whole membership

## Problem

The requirement is that no coalition of up to 20% of the servers can link senders to recipients. The obvious reading of
committee-based routing gives each small committee its own batch to shuffle. Whoever holds enough shares of a committee
reads its routing, so the question is how often 100 of 500 servers hold enough.

## The published designs

Both were read in their source repositories (`tst-race/race-prism`, `tst-race/race-carma`). Neither was run.

- **Prism** onion-routes a message over three mixes to a dropbox committee of 4, of which 2 reconstruct. The committee
  stores shares of the recipient's pseudonym, and answers a poll by testing a masked difference of pseudonyms for zero.
  Privacy against a captured committee rests on the onion route, which this project excludes.
- **Carma** shuffles batches of 4 inside a committee by opening power sums of the shared messages and finding the roots
  of their polynomial. Its default threshold is 2, so 3 shares reconstruct; the table assumes committees of 8. The mailbox is opened after
  the shuffle.

## Options

The capture probabilities are hypergeometric, for 100 corrupt servers of 500. Rows marked "on paper" were not built.

| option | captured by a random coalition | by one that picks its servers | verdict |
|---|---|---|---|
| Prism, 2 of 4 | 18.0% of committees | always | rejected |
| Carma, 3 of 8 | 20.2% | always | rejected |
| 8 of 15, on paper | 0.37%; some one of 33 committees 11.4% | always | rejected |
| honest majority of 61, on paper | below 1e-8, with no slack for dropouts | always, at any size up to 200 | rejected |
| 14 of 15 with linear operations only, on paper | about 1e-9 | always | one secret selection at most, and work quadratic in clients |
| 101 of 500 | never | never | chosen |

"Any 20%" includes a coalition that is chosen after the committees are public. Against it, a sharing is safe only if its
threshold is above 20% of all servers, so no small committee may hold a routing secret.

## Why the large committee is affordable

The expectation that a committee of 500 must cost more than one of 15 is wrong. Traffic is quadratic in the committee
size only for sharings with one secret. With t = 100 and 500 live servers there is room for 75 secrets per sharing, and a
resharing packs 75 share values again. One resharing of a byte costs 500 x 400 / 75^2 = 36 bytes over the network. A
committee of 15 without packing spends 15 x 14 = 210.

## What the small committees still do

They accept, save and relay. A client talks to 15 servers, and 11 fsynced acknowledgements save its submission. The
pieces that they hold are encrypted for the key holders, so capturing an entry committee reveals nothing.

From Carma the design keeps the power sums, but uses them on random keys to build a shared permutation matrix, since
powers of 4 KB messages are too expensive. From Prism it keeps the idea of a poll that is secret-shared.

## Committees as windows on a ring

500 servers do not divide into committees of 15. With 34 disjoint-as-possible committees, 10 servers sit in two and carry
twice the entry load, which raises the busiest server's bytes. Each committee is therefore a run of 15 consecutive
servers on a randomly ordered ring: 500 overlapping committees, and the same load everywhere.

## Cost of the choice

The joint computation is one failure domain: rounds need about three quarters of the servers. Every server also
exchanges a few dozen messages with every other one per round, which limits a network to a few thousand servers.
