# Committees that shuffle their own batches

## Problem

Carma and Prism give each batch to one small committee. That looks much cheaper than one computation among all servers,
so the choice needed numbers: bytes per server, and linking accuracy against 20% of the servers.

## What was built

`crates/qpost-lab/src/linking/committee_shuffle.rs` splits the servers into disjoint committees of 15, and treats each as a
network of its own: threshold 3, 2 lanes, the same `shuffle_cells` with the same checks. A checked product needs
3t + 2l - 1 servers, so no committee of 15 has a threshold above 4. A mailbox is held by the recipient's committee, so
the address is opened after the shuffle, to the two committees. The alternative is favored in two ways: it pads with 4
fillers instead of a dropbox row, and its reads are assumed to be private and are not counted.

## Measurements

From `qpost-lab link-test --seed 2`. Bytes are the mean payload that a server sends to validate, pad and shuffle one round.

| servers, cells | joint | committees |
|---|---|---|
| 100, 300 | 0.86 MB | 0.54 MB |
| 500, 5,000 | 3.54 MB | 1.69 MB |

Committees save 37% and 52% of these bytes. The cost of a reshare follows the ratio of servers to lanes, which is 15 to 2
in a committee and 100 to 15 or 500 to 75 jointly. They also save messages: 14 a step instead of 499.
Before [sliced reshares](sliced-reshares.md), both designs sent 1.87 MB at 100 servers.

Accuracy in a two-way choice, at 100 servers, 300 clients and 8 rounds of seed 1 (150 trials, chance 0.5):

| shuffle | coalition | share reconstruction | intersection | classifier |
|---|---|---|---|---|
| joint | random | 0.50 | 0.50 | 0.47 |
| joint | targeted | 0.50 | 0.50 | 0.52 |
| committees | random | 0.61 | 0.94 | 0.94 |
| committees | targeted | 0.94 | 0.94 | 0.96 |

The best attack links the committees with an accuracy of 0.95 over 200 rounds of seed 2, under both coalitions. At 500
servers and 5 rounds, it reaches 0.91 under the random coalition and 0.85 under the targeted one.

## Committees that a coalition captures

Calculated, for a coalition of 20%:

| shares that reveal a cell | random: fraction of committees | targeted, of 6 (100 servers) | targeted, of 33 (500 servers) |
|---|---|---|---|
| 4 of 15 (built) | 35% | 5 | 25 |
| 5 of 15 (the most with checks) | 15 to 16% | 4 | 20 |
| 8 of 15 (honest majority, weaker checks) | 0.2 to 0.4% | 2 | 12 |
| t + 1 of all servers (joint) | none | none | none |

A higher threshold helps only against a random coalition. It also leaves the second leak: one member of either committee
sees which batch wrote to which mailbox, and `intersection` needs nothing more. At 10 servers, a coalition of 2 is below
the threshold, and that attack alone reached 0.87 with known send times. The joint shuffle stays.

## What went wrong in the test

- The plan was to count t + l shares as a capture, since that many interpolate a packed sharing. But an address is almost
  all zeros, so t + 1 shares already test a guess. The attack does that, and a unit test shows the step from t to t + 1.
- Scoring a guess of each message's recipient was rejected on paper. Chance then depends on a model of popularity, and
  the messages of a steady pair are not independent. One coin per pair of conversations makes the test exact.
- Clients first left at the start of a round, and lost the replies to their last polls. Only 55% of the messages were
  read in 16 rounds, which left the attacks little to find. They now leave at the middle of the round.
- Padding to whole rows was assumed to hide the count well enough. It only adds noise: a model with receipts links steady
  pairs after a day at 100 clients (`docs/linking-test.md`). `receipts.md` has the remedy.
- Independent segments on threads would have cut the steady pairs short, and could not speed up 500 servers over 5
  rounds. The simulation runs the hosts of a step in parallel instead.
