# Polls on public columns and windows

## Problem

In 0.1.0 a real poll named its cell's column, and a sender can find its own published cells. One server with colluding clients
therefore linked senders to recipients. A client also retried, or asked for raw replies, depending on what it had read. And replies
were reshared to so high a degree that 15% of the servers stopped all reading by altering them.

The [design](../docs/protocol/reading.md) makes columns and windows public, and sends each server's product straight to the gateway.
That deleted batching across clients, crowded columns, reply planes, merged replies, the leader's check of replies, raw mode,
spare senders, filler rows and checksums. Fillers and checksums existed only to make a client's *reaction* independent of the row.

## Wrong guesses

| guess | what was wrong |
|---|---|
| A quorum and 5% of the servers suffice as senders. | With 367 shares of degree 341, 26 servers add a codeword and no syndrome shows it. The client must not react to junk, so it would never read again. A gateway needs q + t agreeing shares, so all servers send: 3.6 MB each instead of 2.7, by calculation. |
| Clients need narrow fetches once gateways report more than the 79 errors that they correct. | 100 servers can decode to another codeword, which looks like 59 errors. A unit test does that. |
| Gateways can erase servers that were wrong before. | A client frames any server by sending wrong pad syndromes. Narrow fetches need no opinion of a server, so erasure is not built. |
| A fetch whose epoch has another t can be deferred. | Each fifth join raises t, and nobody read for three rounds (seed 108). Using the old t would give a newcomer a share too many. Using the new t with the old pads gives the gateway two syndromes too many. So the pads bind the attempt's t, and in those rounds the gateway locates no errors. |
| Clients can draw any gateway. | Then a client can send its fetch to all 500, and each server can guess each MAC. Eight public pseudorandom candidates bound both, and give every server equally many clients. |
| Any server can be the source of headers. | One server that misreports forces a source, and a Byzantine source defers every fetch. Servers with the majority's headers now keep them. |

## Bytes of selectors

Mean bytes that each of 500 servers sends, from `cargo test -p qpost-mpc --lib -- --ignored --nocapture measures_selector`. The
counts are deterministic, so each version ran once. Each row adds one change.

| version | 5,000 fetches of 11,000 rows | 80 fetches of all rows |
|---|---|---|
| D + 1 + t dealers deal every selector | 6.19 MB | 2.56 MB (4.2 million rows) |
| D + 1 deal them, and D + 1 + t deal four combinations | 4.65 MB | 2.59 MB |
| Two clients per sharing | 3.61 MB | 2.71 MB (4.5 million rows) |

The combinations cost one opening, and one layer in a round without long fetches. They also make merging safe: a client can choose
shares whose product with the vanishing polynomial has a low degree and is nonzero in its partner's lanes, which the merged syndromes
would accept.

We first planned to put two to four *small* selectors into the 150 lanes of one sharing. That needs windows below 2,800 rows, and the
schedule's ordinary window has about 10,000.

A long selector is multiplied in lanes that hold one fetch each, and only then spread over its columns. That costs a measured 11 bytes
per element, against a modelled 15 in the columns' lanes.

## Bytes of clients

Four one-hot digits of 55 made every upload 9 rows. Naming each index by a pair, as rows are named, takes 7, which saves a calculated 3.1 KB
of 16.9. The raw mailbox rose from 4.9 KB to 13 to 15 KB, depending on its lanes.

## The scan

`measures_the_scan` in the dev profile, one run, on a machine with a load of 70 on 32 cores: 1.9 s for 5,000 fetches of 11,000 rows,
0.7 s for one of 4.5 million, and 15 s for 80 of those. It excludes the disk. In a profile, 71% of the time was in the matrix kernel.

## On 125 machines

The first run of 500 servers, at half a core each, collapsed in its third round, and reading began it. Scanning all rows for 52 fetches
took about 45 s instead of the 8 s of its arithmetic, since it read 3.2 GB. Replies left 90 s after the deadline. The same loop forwarded
the next round's fetches, so those arrived while the next attempt started, and each server had others. That forced a correction, after
which selectors were dealt in full: 7.8 MB instead of 4.0. The simulation had shown none of it, because its scans are short.

Forwarding and long scans now have their own tasks, and corrected sharings are dealt without surplus too. The budget still counts
multiplications and not the disk, which one fetch of all rows reads whole.

## Not built

All three were [built later](read-path.md).

| option | calculated gain | price |
|---|---|---|
| Surplus servers send only a combination, after the gateway has fixed the other shares and revealed its challenge | 0.9 MB per server | A round trip, stored shares, and a second set of syndromes for the fallback |
| A secret factor on each mailbox share, and a MAC of one element | 1.4 KB per client | A second kind of authentication |
| Selectors that clients deal in the code's lanes | No reshare | 230 KB per upload |
