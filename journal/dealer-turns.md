# Dealing by upload

A model did this work, and another reviewed it.

## Problem

In the [reference run](large-runs.md), the mean server sent 20.6 MB per round, the median one 22.8 and the busiest 24.0. The [roofline](roofline.md) leaves
little to gain on the mean, so the distance to the busiest was the largest remaining item. Its records, over seven rounds and 389 servers that dealt regularly, show these causes.

| cause | MB above the mean of those servers, at most |
|---|---|
| A dead gateway's ten clients all moved to its neighbor, for the rest of the epoch. | 1.1, and 0.2 of forwarding |
| Bytes outside all steps, probably pulls. They were highest on slow machines. | 0.9 |
| A fixed rotation of the dealers. A server dealt the largest layer in five to seven of seven rounds. | 0.6 in that layer, and 0.5 in the next largest |
| Proposing blocks | 0.25 |

Decoders download from the servers that have uploaded least. That fills the valleys, but the busiest server sent no stored share anyway.

## Changes

| change | measured gain | price |
|---|---|---|
| After the first gateway, each client has its own order of its committee. | The busiest server relayed 0.93 MB instead of 1.52, and forwarded 0.15 instead of 0.24, in the simulation below. | None |
| Each server announces its upload of the last 16 rounds. The leader moves those above the median back in the order of the dealers, by the whole order at an excess of 1/16. | The busiest server was 4.1% above the mean instead of 8.3%, on the processes below. | 4 bytes per announcement, and 1 per participant in the manifest |
| The dealers send the headers of the fetches only to the other participants. One newcomer used to cause a broadcast among all in every round. | 18 KB fell to 1 in the simulation. The broadcast took 163 KB in the reference run. | A dealer with other headers refuses the manifest. |
| A server requests old rows at a quarter of its link during a shuffle or a preparation. A batch of 14 MB used to saturate the link in the first layers. | None was measured. About half of the reference run's newcomers were light, and each takes a spare of the [wide lanes](wide-lanes.md). | A batch that overlaps an attempt takes longer. |

A claim of upload is not verified. A server that claims much only deals last, which it could already get by claiming a lag. One that claims little deals in every layer. An honest server
therefore deals at most as often as when a fifth is silent. Networks of under 55 servers have few holders that do not deal, and keep the plain rotation.

## Measurements

Each is one run of e3cc622f and one of all changes, including [those for clients](deferred-redundancy.md). All passed the checker. Both have 100 servers and 600 clients.

| MB sent per round by established servers | before | after |
|---|---|---|
| **Processes** on loopback, 12 rounds of 20 s, a day of rows under steady repair, two replacements: mean | 6.51 | 6.44 |
| The busiest | 7.05 | 6.71 |
| **Simulation** of the reference links, 14 rounds, four replacements, no stored rows: median | 5.96 | 5.94 |
| The busiest | 7.08 | 6.47 |
| The simulation's seconds to the commit, median and worst | 5.85, 7.2 | 5.8, 7.45 |

The relay had no such peak in the first pair, 0.49 MB before and 0.61 after, so that gain belongs to the turns. The simulation mixes both changes.

The next reference run had all changes, and wide lanes in its eight healthy rounds. Its mean server sent 18.5 MB, its median established one 20.2 and the busiest 21.3. That is 5.6% above the median, and the
earlier run had 4.4% over seven rounds, so **the turns showed no gain at that size**. Its [repair was uneven](steady-repair.md#the-labs-steady-state).

A model of 450 fast servers chose the gain of the control. It has the plan's layers, a noise of 0.4 MB per round, and 1.2 MB more for a twentieth of the servers. It runs no qpost code.

| excess that moves a server by the whole order | none | 1/5 | 1/10 | 1/20 | 1/40 |
|---|---|---|---|---|---|
| MB of the busiest above the mean, rounds 8 to 15 | 1.92 | 0.94 | 0.68 | 0.52 | 0.80 |
| The same in rounds 24 to 31 | 1.89 | 0.82 | 0.62 | 0.53 | 0.54 |

At 1/40 the control overshoots at first. A single round is as uneven as before, since a server deals a layer completely or not at all.

## Not built

| option | calculated gain on the busiest of 500 servers | why not |
|---|---|---|
| Three times the decoder slots for servers with 5 Mbit/s | 0.85 MB | They would send 20 MB instead of 11, over half of their link, and whole rows need their replies in time. The ledger would need link rates. |
| Those servers as the first sources of decoders, up to 40% of their link | 0.43 MB | The same load on the weakest volunteers, for 2% |
| Newcomers as the owners of slots | None | Each would download and pass on 1.6 stores more. |
| Only D + 1 dealers of the input, with the values checked in the first stage, as polls do | 0.2 MB, or 0.35 with merged tiles | One bad client would waste the first stage, so it needs a backoff and another opening before the constraints. |
| No shares of the inner layers for light servers | 0.38 MB | 22 of the 50 spares of wide lanes would remain. |
| Sender sums derived from the round's cell sums | 0.19 MB | The map mixes lanes, so it is not local after the reshare. |
| k = 108 with half rows as the healthy width | 0.2 MB | Repair falls by 2.1 MB and the rows by 0.3, but selectors and replies rise by 2.2, and the fallback triples. |

## Wrong guess

Slow servers as sources were expected to lower the busiest server by themselves. They only take the work that already went to the least busy ones.
