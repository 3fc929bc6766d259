# Laying out the shuffle, the padding and the mailboxes

Notation as in `reshare-checks.md`. Z is the number of dropbox columns. Options marked "on paper" were not built.

## The problem

A reshare moves one index of a tensor into the lanes, and the index that was in the lanes out. Dealing one sharing costs
a server 4 (n - t) = 1,600 bytes, however many of its lanes are used. So the bytes of a round depend on how well each
step fills the lanes, for any number of cells and live servers.

All steps use one operation, which turns `[a, b; c]` into `[a, c; b]` and tiles c over the lanes. Everything else is a
local gather or product.

## The grid

A stage deals (elements per cell) x (tiles of the grid) sharings, whatever the lanes. The grid therefore has the fewest
tiles, and then the fewest lanes, which lowers the degree: 5,000 cells and 256 fillers take one tile of 73 x 73 although
75 lanes are allowed. The cost is a step function. Above 5,325 cells it doubles, and the lanes fall to 54. Filling the
spare lanes with other elements of the same cells would smooth that, and was not tried. [merged-reshares.md](merged-reshares.md) moved the step.

Fillers occupy whole planes of the grid. In planes shared with clients (on paper), their random bodies would have to be
added to some lanes only, and a dealer could add to the others. One dealt sharing yields d + 1 random ones, so the 4,488
sharings of filler bodies cost 26.

## Permutations

The powers of the keys take 7 exchanges, which both stages and the padding share. Every exchange transposes, so old
powers are reshared along with the new. Doubling (2, 4, ..., 64, 73 powers) deals 199 sharings per stage. Halving from
the top (2, 3, 5, 10, 19, 37, 73) deals 149. Two keys of a block collide in about one attempt in 5,600, which then
aborts.

## Padding on shares

Opening the sum of the keep bits in place would reveal the count of *each block*, since an opening reveals every lane.
The block counts are reshared into one lane first. The total is opened only under a mask of 30 shared random bits, the
signs of random values whose squares are opened. A mask below Z is not enough: the number of rows is public, so the
carry would bound count mod Z. With 30 bits, the statistical distance is about Z / 2^30 per attempt. A mask summed from
dealers' small integers (on paper) cannot be range-checked, and a wrong total would be found only after the seal.

The one-hot encoding of the mask's low bits is built in the exchanges of the powers, so padding on shares adds no
exchange, and about 80 KB by count of sharings.

## Delivery

The product needs u[j1] v[j2] in the lane of each mailbox.

| option | sharings per kept cell | saturated load |
|---|---|---|
| Lane = j2, and u replicated across all lanes (on paper) | 1 | 8.3 MB |
| **Lane = a rectangle of 8 x 9 mailboxes, each digit replicated across one side** | 17 / 75 | 1.9 MB |

The rectangle needs the addresses with cells in the lanes, which is one more reshare. That exchange is needed anyway, to
hand v to a changed membership and return it to its layout.

## Measured

These figures precede the changes in [sliced-reshares.md](sliced-reshares.md).

500 servers and 5,000 cells, payload bytes sent by one server, from the ignored tests in
`crates/qpost-mpc/tests/round/scale.rs`. Both runs verified every row and mailbox.

| step | exchanges | 250 real cells, KB | 5,000 real cells, KB |
|---|---|---|---|
| input and joint randomness | 1 | 1,054 | 1,054 |
| count and validation | 2 | 35 | 35 |
| powers, power sums, permutations | 9 | 1,168 | 1,168 |
| two stages | 2 | 4,024 | 4,024 |
| keep bits | 1 | 153 | 153 |
| kept cells | 1 | 261 | 5,020 |
| address digits and previous mailboxes | 1 | 922 | 2,686 |
| updated mailboxes | 1 | 818 | 818 |
| tags | 1 | 23 | 327 |
| checks | 6 | 101 | 101 |
| total | 25 | 8,561 | 15,386 |
| total for the leader | | 8,926 | 15,751 |
| time per server, shuffle + publish | | 231 + 49 ms | 228 + 158 ms |

The times are single runs of all servers on one thread of a busy 32-core machine, divided by 500. They include the
in-memory network but no encryption or sockets. In a profile, allocation and message queues took about half of the time.

The two stages are 47% of the bytes at typical load, although 95% of the bodies that they move are dummies. The power
sums and keep bits are opened all-to-all (454 KB); opening slices through relays would need a check of the relays.

## The rules in detail

This describes commit e3cc622f.

### The cell

A body has 1,122 elements, and holds up to 4,096 bytes of text. An address is a flag and two vectors u and v, its *digits*, each
with about √N elements for N mailboxes. For recipient j, the flag, u[j1] and v[j2] are 1, and the rest is 0. With s = floor(√j)
and r = j - s², (j1, j2) is (r, s) if r < s, and (s, r - s) otherwise. That does not depend on N, so saved cells stay valid when N
rises. A dummy's address is all zeros.

### The preparation

The shuffle arranges cells in a nearly square grid: 70 *blocks* of 72 cells, or 84 of 60 with [wide lanes](../docs/protocol/quorums.md#wide-lanes). Each block of each of two stages needs a shared,
uniformly random permutation matrix.

Each cell of a block gets a jointly random key. Seven layers compute the matrix X of the keys' powers, and their sums over the
block. The servers test these, open the sums, and find the keys as roots, which reveals their set but not their
order. A collision aborts the attempt. With V the Vandermonde matrix of the sorted keys, V^-1 X is the permutation that sorts
them.

The servers also apply the inverse permutations to the public indices, which gives them shares of each input slot's position. That takes two
layers and a test.

This needs no input, so servers compute such *preparations* eight at a time, and keep up to 12 in memory. Two batches can thus
fail without effect. Each is slightly larger than the last commit needed. A backlog uses several, whose blocks the second stage
does not mix. If they do not suffice, the attempt first computes its own.

A batch has wide lanes if its leader's ledger allows them, its manifest has the spare servers, and no wide batch has failed within 64 rounds. Its last
preparation has the grid of narrow lanes, and narrow attempts use only such grids. Once the ledger requires narrow lanes, a narrow batch follows at once.

Published rows reveal parts of a permutation, so servers drop a preparation at its commit. A failed attempt opens nothing that
depends on it, so the retry uses the same one.

### 4. Validate and shuffle

The submissions enter the grid in a public order, and the rest of it is zero. The first layer reshares the clients' sharings. The
second reshares their product with each block's permutation, and transposes the grid. A later one, which it shares with the mailboxes, does the
same for the second stage. Only the ciphertexts are permuted. The digits, and the tag and mask of a [table entry](../docs/protocol/sender-table.md#the-table), stay in their input slots.

The commit records the first element of each sharing's public nonce as the *cell identifier*, which the client finds in its
confirmation. The first layer's dealers have those. They send them in a Reed-Solomon code to the other
participants, or to all after a correction.

Two tests validate the cells:

- **Consistency.** The first layer opens a combination of the syndromes of the clients' sharings. If it is nonzero, the servers
  [correct](../docs/protocol/correction.md) the sharings, and repeat the layer.
- **Constraints.** After the first stage, they open a masked combination of each address's z1² + z2² + z3. If it is nonzero, they
  open it per cell, reject the invalid ones, and repeat the stage without them.

With 4 sets of random weights g, g', d and d', that value is zero for a valid address, and otherwise with probability 2 / p per
set:

    z1 = Σ g[w] u[w] z2 = Σ g'[w] v[w] z3 = d (Σ u - flag) + d' (Σ v - flag) - Σ g[w]² u[w] - Σ g'[w]² v[w]

### 5. Deliver

The shuffled grid becomes the next rows of the dropbox. Each position has the element x = (row × 12 + column) + 1, with the row
taken modulo 174,000,000. Delivery uses the input slots, whose senders and rounds are public, and whose positions are secret. The first
stage has multiplied u by x. For each [locator](../docs/protocol/sender-table.md#the-mailbox) z and exponent e, the mailbox (j1, j2) gains the sum of
u[j1] x × v[j2] × z^e over all slots.

That is one local product between two layers, and a last layer tests all reshared values. The first layer replicates the digits.
u and v have different lane points, so it deals both as [one sharing](../crates/qpost-mpc/src/publish/merging.rs) where that is cheaper.

The previous mailboxes pass through the same layers, which refreshes them and moves them to the current membership. A wide attempt
*keeps* them instead if 478 participants hold them, except in every eighth round. Each holder then adds its share of the new sums, which are a fresh
sharing and so refresh it too. The other participants store no shares of that round, and the commit names them.

### 7. Publish

The whole grid is published, so the number of rows follows from the public number of submissions. The rows of the commit's
[lines](../docs/protocol/sender-table.md#the-table) follow.

A holder encodes its shares of the bodies in the dropbox code, as if they were the bodies. The result at a
server's point is a share of that server's rows. A dealer quorum and 5% more of the holders send these, and t of them send only a
*checksum*: a few random linear combinations of the share. A server needs a dealer quorum that is consistent, and otherwise asks
further holders, unless its link is saturated.

This needs no leader and no agreement. Holders keep the bodies until the next commit, which shows that a quorum has stored the
rows.
