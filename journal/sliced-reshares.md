# Cutting the bytes of a round

Notation as in [reshare-checks.md](reshare-checks.md). Figures are payload KB that one server sends at n = 500 and 5,000
clients, from the ignored tests of `qpost-mpc`, which verify every row, mailbox and reply. Each is one run, since bytes
are deterministic.

## The problem

A server sent 21.2 MB per round, and 17.5 MB of it belonged to the joint computations. All 500 servers dealt every sharing,
although 175 to 345 determine the source. The others only supplied syndromes. The second stage moved 5,329 cells in order to
keep 256.

## Surplus dealers

| option | result |
|---|---|
| D + 1 + 20 dealers per group of polls (on paper) | 21 colluders pass the audit, and can spoil every reply without being located. |
| D + 1 + t + 20 dealers (on paper) | Saves 2.5 MB, but leaves too few syndromes to locate more than 20 cheaters with certainty. |
| One witness for all that a server did not deal (on paper) | Unsound. It knows the challenges by then, so it cancels its error in a slice that it did deal. |
| **Slices, with witnesses per slice** | Saves 5.7 MB. Every holder still enters every syndrome. |

Checks only ever used random combinations of each dealer's sharings. So a request is cut into up to 16 slices, each dealt
by a rotating subset of D + 1 holders plus 2%. After a coin, the other holders deal just the combinations. Receivers
assemble one small dealing per holder, on which the syndrome check, the audit and location run unchanged.

If a slice loses more than its spare dealers, further holders deal only what is missing, and in a third exchange all do.
Repeating the whole request instead (on paper) would cost 1.6 times the old bytes whenever a tenth of the servers is slow.
Errors that may be a client's fault need the syndromes of single cells, so after a nonzero syndrome the input or the digits
are dealt again in full. One such client adds 1.1 MB or 1.8 MB and a few exchanges to its round.

## The second stage

Only the keep bits pass it before the seal. The seal stores the cells after the first stage, and the second permutations with
their input position in the lanes, so that selecting the kept rows is a local gather. Publishing multiplies, verifies,
and only then opens: an unverified selector would let a dealer add a chosen cell to a published one. If the holders are too
few for a product, or a retry lowers the lanes, the cells are first reshared twice.

The first version moved as many cells per block as the fullest block kept. The lab's test that frames do not depend on
which cells are real failed. The keep bits are public to servers, but message sizes showed them to the network too. The
count is now the mean plus four standard deviations, and more only in the under 1% of rounds that need it.

## Each change by itself

Each row is measured against the row above it, on the busiest server of each step.

| change | steps, before and after | gain | exchanges |
|---|---|---|---|
| Slices in the shuffle and the mailboxes | 8,643 to 6,715 in all, of which 274 are witnesses | 1,930 | +2 |
| Slices in polls | digits 1,784 to 970, replies 7,091 to 4,379, witnesses 130 | 3,400 | +2 |
| Second stage for kept cells only | 1,460 to 263, checks +16 | 1,180 | +5 |
| 30 keep bits to an opened element | 153 to 13 | 140 | |
| Slices for the input | 1,064 to 630, witnesses +49 | 385 | +1 |
| Message sizes independent of the keep bits | 263 to 330 | -67 | |
| Sparse batches of different groups share a reply plane | 4,379 to 4,002 | 377 | |
| One witness per slice in polls, whose checks use one challenge | 130 to 63 | 67 | |

| load | shuffle and publish, median server | polls | estimate at the sockets, without repair |
|---|---|---|---|
| 250 real cells | 8,643 to 4,880 | 8,892 to 5,052 | 20.9 (measured) to 13.4 MB |
| 5,000 real cells | 15,386 to 8,928 | the same | 27.6 to 17.4 MB |
| 400 live servers | 33,377 to 16,080 | 9,318 to 6,553 | 45.9 to 25.9 MB |

The estimates add the 3.3 MB that 500 processes sent outside these steps, and the framing of the new exchanges. The
busiest of them sent 0.3 MB more than the median. On 60
processes with 300 clients, the busiest server went from 7.02 to 4.65 MB (one run each). `qpost plan`
predicts 4.63 without repair. Its prediction for shuffle and publish is within 2% of all three runs above, and it predicts 13.1 MB
where the table estimates 13.4.

## What it costs

- Ten more exchanges, so about 0.2 s of CPU and 1.2 s of latency on paper. Timings in memory varied between 0.28 and 0.58 s per
  server with the machine's load, before and after, so they show nothing.
- Slices save less as holders become fewer. Under churn, newcomers lack the window for an hour: with 400 holders, each
  deals 77% of the replies instead of 62%.
- The cost still steps above 5,325 cells. At 5,400 clients the model predicts 2.8 MB more.

[roofline.md](roofline.md) has the remaining gaps.

## A leak found on the way

A review found that a leader could send two groups of servers different coins. The mask of the degree check did not
depend on the coin, so the difference of their openings was an unmasked combination of a poll's digits. Each degree check
now includes unused random sharings, whose weights do depend on the coin. It costs two sharings per check, which the
figures above do not include. A test counts the unknowns; the attack itself was not run.
