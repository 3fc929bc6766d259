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
