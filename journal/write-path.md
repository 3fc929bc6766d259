# Cutting the cost of the write path

Notation as in [reshare-checks.md](reshare-checks.md). The rules are in [round](../docs/protocol/round.md) and
[products](../docs/protocol/computation.md#products). The arguments on this page were written by a language model, and are no proofs.

## The problem

Once every cell was published, the steps from the input to the rows sent 12 MB of a server's 25 MB at 500 servers and 5,000 clients.
A reshare costs (elements / source lanes / result lanes) x dealers x 4 (n - t) / n bytes per server. So there are three
levers: fewer elements, fuller lanes and fewer dealers. More lanes are none: 75 is the most that keeps every quorum.

## Each change by itself

Payload KB that the mean server sends in one in-memory round, from the ignored tests in `crates/qpost-mpc/tests/round/scale.rs`. Bytes
are deterministic, so each is one run. These rounds compute a single preparation themselves, and end before the rows. With 200 servers,
2,000 cells fill as many tiles as 50,000 do with 1,000 servers.

| 200 servers, 2,000 cells | total | gain | steps that changed |
|---|---|---|---|
| Before | 9,511 | | |
| 1. One equation instead of a test of each dealer | | 652 | Product check 1,234 to 582 |
| 2. A linear layer for the digits and the previous mailboxes | 8,298 | 548 | Second stage 3,275 to 1,992 and 734 |
| 3. Grids and stripes that fill the lanes | 6,945 | 1,354 | Both stages 4,500 to 3,073, but the check 582 to 711 |
| 4. Powers from a basis | 6,456 | 489 | Preparation 564 to 360, and the check 711 to 446 |

| 500 servers, 5,000 mailboxes | 5,000 cells, before | after | 1,062 cells, before | after |
|---|---|---|---|---|
| Input and validation | 970 | 970 | 334 | 334 |
| Preparation | 857 | 537 | 411 | 306 |
| First stage | 1,696 | 1,697 | 1,384 | 514 |
| Second stage and addresses | 3,580 | 2,765 | 2,370 | 1,171 |
| Mailboxes | 791 | 792 | 791 | 792 |
| Checks of products | 2,199 | 271 | 707 | 171 |
| Agreement and checks of layers | 470 | 382 | 422 | 309 |
| **Total** | **10,564** | **7,415** | **6,419** | **3,597** |

Change 5, checksums for the rows, removes t of 295 full messages: 1,319 to 875 KB by the cost model. With it and with batches, the
model gives 7.8 MB at the reference size, and 63 MB at 1,000 servers and 50,000 clients. Dealing 31 bits per share then saved 3% of all
dealings, and 4% spare dealers instead of 7% another 4%. That leaves **7.3 and 59 MB, which miss the goals of 7 and 55**. The
[roofline](roofline.md) has the remaining gaps.

A round still has six layers and two openings. A batch of preparations has 21 all-to-all exchanges for
eight rounds, instead of 23 for four.

CPU time was not compared, because the machine was overloaded. The delivery's powers and terms now use the vector kernels, and
the 5,040 x 512 x 4 scalar Horner steps of its check are a matrix product.

The plan was compared with two simulations of 60 servers and 16 rounds, without repair. Its busiest server is the mean one plus 12%.

| MB per round | predicted mean | measured median | predicted busiest | measured |
|---|---|---|---|---|
| 180 clients, all online | 3.23 | 3.04 | 3.62 | 3.20 |
| 600 clients, a fifth online in sessions of 10 rounds | 3.56 | 3.60 | 3.99 | 3.88 |

## 1. One equation

Testing each dealer needs that dealer's own shares of the factors, so it reshared the mailboxes' inner dimension of 5,040 slots at 25
lanes. Testing only the *values* can use any sharing of the same secrets, and before their replication the digits have the slots in
the lanes: 24 sharings instead of 1,616. The test of each dealer is unchanged, and now runs only after a failure.

**Soundness.** A layer fixes its results before its coin. The error of a result, weighted by that coin, is a nonzero multilinear
polynomial of degree at most 5 in the weights. Take the last layer with an error: the terms of all earlier layers are constants
for its coin, and those of later ones are zero. So each challenge misses with probability at most 5 / p, and a leader that tries many
coins must pass all 4 with one of them. The terms are reshared with syndromes, and their product is opened from 3t + 2 l_check - 1 consistent
shares, so t servers cannot alter the value. A failed precondition makes each value uniform.

**Privacy.** The zero mask hides all of the opened polynomial but its lanes. The lane mask is the cyclic differences of jointly random
values, reshared with syndromes, so it is uniform among the vectors with sum zero, and no dealer can change that sum. Only the value remains.
Each product is compared with its *actual* factors, so its terms add up to its own error, which its dealers know.

The one exception is the mailboxes. They are computed from the replicated digits, and compared with the digits before replication. An
error e in a replicated u leaves e x v in the value, which would reveal a digit of one recipient. The replication's own terms are therefore
multiplied by 16 secret factors of degree t, and added to the 4 values. If any is nonzero, all values are uniform. They are
also nonzero then, so whether the test passes does not depend on v.

## 2. A linear layer for the addresses

The replicated digits were a product of the second stage, with 343 dealers and spares, and the previous mailboxes were dealt by the same
ones. The second stage now moves 142 plain digits. A layer of its own replicates them, and needs only d + 1 = 170 dealers. It takes the
place of the check's second layer.

**Soundness and privacy.** The layer verifies the degree as any other. Of its d + 1 dealers l are honest, which makes its l results per
dealt sharing fresh. Its values are the precondition above, whose sources are reshared by d + 1 + t holders with syndromes. So the
mailboxes need as many holders as before. A wrong dealer of the previous mailboxes used to be removed within the layer. It now
fails an ordinary attempt and is accused, as it could before by a wrong product. Robust attempts keep the syndromes.

## 3. Full lanes

A stage cost one sharing per element and tile. 1,062 cells used 30 and 36 of 75 lanes, and 50,000 cells used 112 of 150 in four tiles.
The grid is now chosen by its cost, which fills the lanes with blocks, and between the stages s elements of each cell share the lanes.
That needs s copies of the second stage's matrices, so s is small: 3 in both cases.

**Privacy.** Only the layout changes. The same matrices permute all stripes, since the copies are a linear reshare with syndromes. Each cell
still gets a uniform position. Blocks have between 2/3 and 3/2 of √N cells, rounded up to 12, instead of between 3/4 and 4/3.

## 4. Powers from a basis

Each of 7 layers reshared all powers so far, and each had its own test. Now they carry 15 powers instead of 72, and the last product has the
layout of the matrices, which saves their layer. The power sums are a small product of their own. They are opened in two exchanges: each server
learns its symbol of a code with d + 1 lanes, and then sends that to all. Both have the degree and quorum of a plain opening.

**Soundness.** The keys and the basis are carried with syndromes, so they are exact. The equation says that power e + 1 is the key times power e,
that the table contains the basis, and that the sums are the table's. It therefore holds only if every product had the right inputs and the
right output, and so no error. Without its second part, a dealer could cancel an early error by guessing a key, and learn that key if the test passed.

**Privacy.** A nonzero value depends on the keys, but they are then discarded. The opened sums are fresh sharings, and the symbols are linear in them.

A batch has 8 preparations, or 3 at 50,000 cells. Since it lasts longer, it is replaced if it is a quarter too large for the online clients.

## 5. Checksums for the rows

d + 1 shares determine a server's rows, and t more only confirm them. Those t senders now each draw a seed, and send it with 4 random
combinations of their shares. The receiver interpolates the others' shares to that sender's point, and compares.

**Soundness.** Of d + 1 + t agreeing senders, d + 1 are honest. No other sender knows an honest one's seed, so a wrong polynomial
passes its checksum with probability p^-4. **Privacy.** A checksum is a function of the shares that it replaces.

The price is that 12 wrong shares are corrected without a request, instead of 25. One request then brings d + 1 + 2t shares.

## Not built

| option | gain on paper, reference and large | why not |
|---|---|---|
| Results with 175 lanes before the replication | 0.3 MB, 7 MB | Their check needs 438 of 500 receivers, so it fails if a fifth dies in that layer. |
| Merge three tiles of digits at disjoint lane points, as polls do | 0.05 MB, 5.6 MB | The previous mailboxes would then have twice the dealers. It is the next step for large networks. |
| Add to the mailboxes in place, and reshare them only for missing holders | 0.4 MB, 2.4 MB | Late servers and newcomers hold none. With 4% of them, the loss of a fifth leaves fewer than the commit quorum. |
| Defer the input layer's check | 0.25 MB, 1.9 MB | One bad client could then waste the first stage in every round. |
| Open the constraints with the final test | One exchange | One invalid cell would repeat the whole round. |
| Replicate the digits in the second stage, as before | One layer | 0.8 MB more, or 13 MB. |
| Deal the second stage into the dropbox code | None | Before the commit that opens bodies. After it, a product needs 443 senders and a zero mask for each sharing. |
| Matrices as a product of the basis | None, 2.6 MB | Its test has an inner dimension of 630, which costs more than the table. |
| One relay per block finds the roots | 0.04 s of CPU, 0.6 s | Each block needs several relays, and their roots cost more bytes than the sums. |
| One stage for the bodies | 1.4 MB, 6.3 MB | The shuffle would hide a body's sender among 72 instead of 5,000. |

## Wrong guesses

- The first plan folded the inner dimension with a polynomial proof from each dealer. That adds a layer, and a second coin with which a
  leader can pass two challenges at a time.
- A test of the values for each layer of the powers cost 24 sharings, and so more than most of those layers.

## The test of products

This describes commit e3cc622f.

### Checking products

Syndromes need t surplus dealers: 443 instead of 343 for a product. The preparation, the shuffle and the delivery therefore defer
the check of their large reshares. Their [layers](../docs/protocol/computation.md#the-layer) verify only the degree, and one later test verifies
all values ([products/](../crates/qpost-mpc/src/products/mod.rs)).

Until that test, a Byzantine dealer can add an error to a result. It knows the error, because honest servers multiply only shares
whose degree they have verified. Nothing that depends on an untested result is opened or stored.

### The test

After each such layer, its coin gives random weights to all indices, as in Freivalds' test. That compresses the claim that the
results are right to a few sums and inner products, and those of all layers add up to one equation. A layer with syndromes
reshares its terms. The servers multiply and add them, mask all but the sum of the lanes, and open the result, which is zero if
there is no error.

An error in a product reveals only a weighted sum of errors. Two kinds of error need more care:

- The delivery multiplies the errors of its inputs by secrets. Their terms are therefore multiplied by secret random factors, so
  that such an error reveals a uniformly random value.
- An error in the powers of a preparation reveals a value that depends on its keys, which are then discarded. A robust attempt
  keeps its keys, and so tests the powers like any other product.

The shared positions are tested like any product, with weights on the input slots. Shuffling them forward and comparing them with the
public indices would let a dealer's error reveal a slot's position.

### Locating a dealer

After a nonzero value, two layers and an opening compare each dealer's dealings with the product of its own shares. The difference
is zero for an honest dealer, whatever errors earlier results had. Any other dealer is accused.

An ordinary attempt tests once, and fails after it has located the dealers. A robust one tests
after each layer, and continues without them. Dealers of wrong values thus fail at most two attempts of a round. The
journal has the arguments for soundness and privacy.
