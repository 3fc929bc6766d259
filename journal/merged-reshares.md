# Merging sharings before their reshare

The polls on this page are those of 0.1.0. [Public windows](public-windows.md) have replaced them.

Notation as in [reshare-checks.md](reshare-checks.md). Figures are payload KB that one server sends at n = 500 and 5,000
clients. Measured ones come from the ignored tests of `qpost-mpc`, one run each, since bytes are deterministic. "Model" is
`cost::predict_traffic`. Options marked "on paper" were not built.

## The problem

After [slicing](sliced-reshares.md), the joint computations still took 9.9 MB, and the replies to polls 4.0 of it. A reshare
costs (D + 1) / lanes dealers per secret of its source. For replies that was 294 / 32, of which 200 is the threshold of the
two digits. That part of the degree is paid once per sharing, however few lanes the sharing has.

## Replies

| option | replies, KB | verdict |
|---|---|---|
| Store 64 code lanes (on paper) | 2,700 | Needs 390 holders, with no fallback. |
| Merge two stored groups into 64 lanes before the scan (on paper) | 2,700, and half of the digits | Falls back to 32 lanes, but leaves only holders - 390 syndromes. |
| The same, and the robust path for clients that saw a wrong reply (on paper) | | Unsound. Colluders beyond the syndromes alter bodies with their checksums, which a client must not report. |
| Deal to 401 receivers, or in 375 lanes (on paper) | 25% less | A client corrects 10 liars instead of 50. |
| Merge the scanned replies, if t syndromes of the sum remain (on paper) | 1,400 with 490 holders, 2,500 with 440 | Under churn, about 440 servers hold the window. |
| **Merge the scanned replies of four groups, and witness each component** | **1,406** | Every syndrome is kept. Needs 398 holders, or 333 for two groups, and else falls back. |

Merging *after* the product was the step that mattered. It adds k to the degree per group, where merging before it adds 3k.
Four replies of degree 293 become one of degree 389 with 128 lanes.

It needs disjoint lane points, so the dropbox code changed. With equal points, no choice of local weights works: their
ratio would be a rational function with both a pole and a zero at each lane point.

The sum has 96 syndromes fewer than a component. So every holder deals the witnesses of three components, and receivers derive
the fourth from its combination of the sum. Deriving the sum from four witnesses instead (on paper) does not bind a dealer to
what it dealt.

With one code lane, merging made message sizes depend on the polled columns, and the lab's test of identical frames failed.
Columns are public to servers and uniform, and sizes already depended on them with more lanes. Networks with k = 1 have one
lane set, so they keep the stronger property.

## The first stage

The same identity applies to the first stage if parts of each cell are shared at different lanes, with one copy of the
permutations each. With (m - 1) l ≤ t, the product quorum already determines the sum, so no fallback is needed: m = 2 with
73 lanes, and 3 with 37. Syndromes are zero only in their own lanes, so a verification opens one combination per lane set.

## The last reshare

Mailboxes are never multiplied, so they could have more lanes, but the syndrome check multiplies by a secret factor and so
needs a product quorum of them. The factor only hides honest servers' wrong shares. Publishing now verifies everything
first, and then reshares bodies and mailboxes from verified shares. Their syndromes open with the degree check, without a
factor. Mailboxes have 128 lanes instead of 74.

A commit now needs 428 holders instead of 374, which is fewer than the attempt needs anyway. It still survives the loss of
100. The mailboxes survive a restart with 288 servers instead of 235.

## Slack

The grid needed two tiles as soon as 5 servers were down, or above 5,325 cells. A first attempt may now use lanes that
tolerate the loss of 5% instead of 10%. The grid takes the fewest lanes among those with the fewest tiles, so the reference
network keeps its 73 lanes and its slack. The steps moved to 469 live servers and about 7,300 cells. They are not gone: that
needs parts of one cell in the spare lanes.

## Each change by itself

Measured on the median server, each row against the one above it. These runs precede the separate preparation of the
permutations, which adds 8 exchanges.

| change | typical load | 400 live servers | exchanges |
|---|---|---|---|
| Shuffle and publish, before | 4,880 | 16,080 | |
| No opening of tags, and one digest mask per exchange instead of one per slice | 4,787 | not run | -1 |
| The last reshare, with 128 mailbox lanes; 5% slack, which changes nothing at 500 live servers | 4,435 | 10,341 | -1 |
| A merged first stage | 4,009 | 8,372 | |
| Polls, before | 5,052 | 6,553 | |
| Merged replies, and one digest mask | 2,495 | 2,916 | |

At saturated load, shuffle and publish went from 8,928 to 7,722. The model is within 2.5% of these three final runs. The
guess for the digest masks was 260 KB. They saved about 70 in the shuffle and publish, and the tags 23.

A server that leads both the shuffle and the publication sends 990 KB more, of which 635 are Merkle paths. That is unchanged.

## MACs in place of the surplus dealers (on paper)

| | first stage, KB | with 400 live servers |
|---|---|---|
| Before | 1,453, measured | 8,800 |
| MACs, with l = 125 and 80, and every lane filled | 640 | 1,200 |
| MACs, on a grid of whole cells | 1,453: it is one tile already | 1,350 |
| Merged, with 5% slack | 920, measured | 1,922, measured |

Slices had already removed the surplus dealers' bytes, so MACs could only buy lanes. At the reference size those are useless
without a new layout. In an outage they would save about 4 MB more in the whole round. They detect a cheater without locating
it, so a second protocol with surplus dealers would have to remain, and a new check would need review. They do nothing for
polls, whose degree is 3k + 2t. They were not built.

## 1,000 servers and 50,000 clients (model)

| load | joint computations, MB | largest steps |
|---|---|---|
| Typical | 38.8 | Permutations 9.1, digits 6.7, replies 6.6, first stage 5.2, mailboxes 4.5 |
| Saturated | 68.5 | Addresses 15.5, results 10.2, second stage 7.8 |
| 800 live servers | 78.9 | Permutations 26.3, first stage 13.2 |

Reading the code found no limit in `qpost-mpc` that refuses this size, but it was not run. The inverses of all permutation
matrices were held at once, which would be 100 MB; now one is. Two keys of a block collide in about 0.6% of the attempts,
which then abort.

## CPU

A profile of the in-memory round at 500 servers had 30% in the allocator, about 10% in operations on server sets, 10% in
root finding and 8% in the matrix kernel. Each slice cost an allocation per dealer, and left a requirement of zero servers
in the quorum, which is tested after every message. Without these, two rounds of 120 servers took 8.2, 8.8 and 7.6 s of
user time instead of 12.3, 12.1 and 11.5, with both builds running side by side on a busy machine.

## Not built

| option | gain | why not |
|---|---|---|
| Power sums through relays | 0.2 MB, or 2 MB at 1,000 servers | One more exchange, and a check of the relays. |
| Merging the powers of the keys | 40% of them, from 4 tiles on | Nothing at the reference size. |
| Merging clients' sharings of digits | 0.2 MB | The correction of clients' sharings would need lane sets too. |
| Adding to the mailboxes in place | 0.2 MB | Newcomers would hold no share, and 56% of the rounds have one. |
| Shorter Merkle nodes | 160 KB at a leader, with 12 bytes | A leader chooses the path's length, so it can meet in the middle: 2^48 work. |
