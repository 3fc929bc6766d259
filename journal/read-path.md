# The cost of the read path

## Problem

With 500 servers and 5,000 clients, the mean server sent 8.1 MB a round for selectors, forwarding and replies, and a client moved 76 KB.
The aims were 4 MB, 50 MB with 1,000 servers and 50,000 clients, and 72 KB. **Both aims for servers are missed**: they are below the roofline.

## Roofline

Calculated MB per mean server, at 31 bits per element. A selector of m elements has m² / 2 products, so a window of 11,113 rows needs
m = 150, and one of 44,000 needs 300. All but t servers must receive a share of each element.

| step | 500 and 5,000 | 1,000 and 50,000 |
|---|---|---|
| Selectors, if one party dealt them | (2.33) | (46.5) |
| Selectors, reshared with two clients per sharing | 3.10 | 62.0 |
| Replies from a bare quorum | 2.48 | 12.5 |
| Forwarding, mailboxes and replies to clients | 0.48 | 3.0 |
| Total | 6.1 | 77.5 |
| Multiplications of the short scans, and seconds at 25e9 | 1.0e10, 0.4 s | 2.1e11, 8 s |

Only shorter windows, fewer polls, or a batch that several clients share can go lower. The first two slow the reading of mail.

## Three ways for selectors to reach the servers

`qpost-lab measure-polls --design D --servers N --clients C [--online-fraction 0.2]` takes one round of fetches from real schedules, with
recipients by Zipf's law. Sessions last 10 rounds on average. It deals all selectors, scans for up to 17 fetches with mail, and compares their
cells. Shares of replies are counted by their length. The counts are deterministic, so each ran once. Dealings then had 32 bits per element
and 7% spare dealers. Mailboxes and checksums are not included.

| design | how it works |
|---|---|
| `reshared` | The [product](../docs/protocol/reading.md) |
| `secret-points` | The client deals every element in the lanes of its columns. There is no joint computation. |
| `shared-batches` | A second code has 2 copies of each recent row in 48 lanes, so 4 clients share a batch, or 8 at 1,000 servers. Replies are reshared. Other windows use the product's path. |

The alternatives omit MACs, the checks of values and samples, and the second code counts only the size of its shares, so their figures are too low.

| MB per server, the larger of sent and received | `reshared` | `secret-points` | `shared-batches` |
|---|---|---|---|
| 500 servers, 5,000 always online | 7.49 | 7.45 | 8.30 |
| The same in short sessions: 957 fetches, of which 576 are long | 2.97 | 2.03 | 3.12 |
| 1,000 servers, 50,000 always online, extrapolated | 100 | 108 | 69 |
| The same in short sessions, extrapolated | 15 | 8 | 15 |
| KB per client for the largest fetch and its cells, at 500 servers | 39 | 2,076 to 4,924 | 39 |

At 1,000 servers, all dealings would take 87 GB of memory. Those runs have `--fetch-stride` 25 and 9, by which the steps that grow with the
fetches are multiplied. In those short sessions the budget of long fetches admits only about 3,100 of the 10,000 fetches. The comparison does
not tell a schedule of its deferrals, so real clients would send more short ones.

**Reshared selectors stay.** Secret points save servers nothing at full load, because a gateway also receives the uploads. Even a short fetch
uploads 232 KB, and all would be padded to the longest. A 10-bit field would divide that by three, by calculation. Shared batches cut the
selectors from 3.63 to 1.16 MB. But a client and its gateway would see the other clients' lanes, and no pad from link keys is zero in those.
So replies must be reshared, and rise from 2.59 to 5.08 MB, and the code adds 0.91 MB. They win only with tens of thousands of clients that
stay online, and would then need a layer after the scan, a check of its products, and a second code in publication and repair.

| rejected on paper | reason |
|---|---|
| Selectors of three digits | A reply has degree 3t + 3c + k - 4, which leaves no room for lanes. |
| A client of each half in one batch of today's code | The quorum is 414, and resharing the replies returns the whole gain. |
| All 12 columns in every second round | It needs k = 48, which adds half to storage and repair. |
| Selectors and scans only at a quorum of the servers | A few colluders beyond the spare ones alter replies unnoticed. |

## Each change's gain

| change | measurement | before | after |
|---|---|---|---|
| Checksums instead of surplus shares | `poll return`, simulated with 60 servers, 180 clients, 100 ms and 1% loss | 771 KB | 539 KB, and 1 KB of requests |
| | The same at 500 servers, calculated | 3.62 MB | 2.59 MB, 0.04 MB of requests and checksums, and 290 more small messages |
| Checksums in mailbox replies | Bytes per client at 500 servers, calculated | 15.9 KB | 11.3 KB |
| Digits of 70 elements | An upload at 500 servers, which includes 0.8 KB for the second checksum | 14,447 bytes | 12,898 bytes |
| These three together | Bytes per client in that simulation | 64.4 KB | 59.9 KB |
| Long selectors in pairs, without surplus | `measures_selector_bytes`: 80 fetches of all rows | 2.71 MB | 1.95 MB |
| The difference as a syndrome | All-to-all exchanges from the first layer on, with few long fetches | 8 | 7 |
| Lanes of products by members, not key holders | Lanes with 400 key holders of 500 members | 1 | 30 |
| Blocks of several index pages | `measures_the_scan`: 50,000 fetches at 1,000 servers | 21.2, 20.5, 21.7 s | 13.7, 13.5, 13.9 s |
| | 5,000 fetches at 500 servers | 0.66, 0.57, 0.82 s | 0.63, 0.66, 0.51 s |

The scans ran alternately, without debug assertions and without a disk, on a heavily loaded machine. Two thirds of the large one are now in
the matrix kernel. At 500 servers the short scan is small, and reading the rows of sweeps from files costs as much.

## Why nothing more leaks

**Checksums of polls.** A checksum is a linear function of a padded share that the gateway may request in full. The second set of pad
syndromes belongs to a second combination of the same polynomials, and has as many entries as the code has syndromes, so it too shows only
errors. The seed is the client's fresh randomness. Every request follows from arrival times and errors.

They are as sound as shares. If q + t checksums lie on one codeword, q are honest, so it is the true one. A share that was fixed before
the seed was revealed has a correct checksum and an error with probability 2^-31. Later shares are interpolated only after the secret checksum has tested
them. The last resort has all shares, so the same numbers of servers are corrected. If a client uses two gateways, the first to reveal
the seed lets Byzantine servers spoil the other's reply, but not its own.

**Checksums of mailboxes.** The gateway computes them from padded shares, and still has no syndromes. A padded share is uniform, so whatever
a gateway adds to it is independent of the mailbox, and so is the client's verdict. d + 1 + t full shares include d + 1 correct ones. A wrong
polynomial must reproduce an honest entry that is not on it. That takes two guesses of 31 bits: both elements of a MAC, or one and the
secret factor. Checksums only locate errors, and a test has a gateway that makes them cancel.

**The difference as a syndrome.** A sharing is zero in its lanes exactly if the vanishing polynomial divides it. So the servers deal the
quotients in the third layer, as shares of degree t - 1. The syndromes are functions of a polynomial that was opened in full before.
Zero syndromes count only if more honest dealers than the difference's degree took part. The third layer now runs before the
first one's values are verified. Their degree is verified, so its own syndromes depend only on its dealers' errors, and no reply precedes the test.

**Masked sums.** The second layer also deals four random planes for each transposition, which the third transposes with the selectors. After
its coin, the servers open a combination of the source and one of the result. Each has one random plane with weight 1, so the lanes are
uniform apart from the tested relation and the errors. The rest of each polynomial follows from t shares. Only one coin passes a layer's
check, and a repeated layer has no masks, so no mask serves twice. Clients' sharings cannot be checked this way: an opening of a sharing with
a wrong degree would accuse honest servers.

## What failed

- **An IFMA kernel with Winograd's identity** halves the multiplications. Its inner loop ran at 43e9 terms a second against 25e9. With its
  corrections, whole products of the scan's shapes gained only -5 to 18% in three of four runs, and it was slower until a constant mask was hidden
  from LLVM. That does not justify more unsafe code.
- **The earlier 1.9 s for the short scan** came from the dev profile, whose assertions slow the kernel threefold.
- **Consecutive senders, and requests only to servers that had announced a share.** With 6 of 30 servers corrupting their messages, a
  fault test read a message two rounds late. The probable cause: some gateways decoded and others did not, so clients delayed their change to narrow fetches.
  Senders are now evenly spaced, and the last request also goes to silent servers.
- **Decoding the mailbox at the gateway** needs syndromes for one version, which the client would have to predict. It was not built.
- **The first comparison doubled the cost of shared batches.** Its clients lost no fetch, so all read the same half, and every batch was half empty.

## The rules in detail

This describes commit e3cc622f.

### Reading

In every round, a client sends one fetch to a gateway, and gets its mailbox and six cells. Every second fetch has the polls of two rounds. These are [steps](../docs/protocol.md#steps)
8 and 9. Nothing that servers see depends on the content of a reply.

Eight key holders may be a fetch's gateway. They follow from the epoch, the round and the client, and the client uses the first
that it reaches. If one of its last two fetches got no response, a client with a fast link uses two. At the deadline, a gateway
sends each key holder its part of the fetch. Each holder returns its share of the replies under a pad from their link key.

### Selectors

The *entries* of a window are its rows and its [pages](../docs/protocol/sender-table.md#the-table). Each is named by a pair a < b. A poll is a
*selector* x with secret nonzero factors at a and b, and its reply is the sum of x[a] x[b] entry[a, b] over all pairs. A dummy's
selector is zero.

For a *short* window, which has no lagging range, the client [shares](../docs/protocol/round.md#a-clients-sharing) the selectors. For a *long* one it
shares two vectors of 70 elements per poll, which the servers multiply into the selector
([scheme.rs](../crates/qpost-protocol/src/poll/scheme.rs)). Every upload with polls is padded to one size.

A short selector has 0.3n elements, or at least 120, and servers reshare those of two clients at once. If that leaves a network of 400
servers or more under 7 strided levels, it has several tiles of 0.2n, and they reshare three at once.

### Answering polls

Polls have attempts of their own, which are retried until 0.6 of a round after the deadline, and the first one until 0.95. The leader waits briefly for
enough key holders to answer half rows, or whole ones if they may suffice.

The manifest names the selected fetches, the code, the stored rows, one of two sets of pads, and whether the attempt answers whole rows.
Up to three layers then reshare each
selector to the lanes of its column, and verify the degrees and values. Wrong sharings are [corrected](../docs/protocol/correction.md), and a fetch
that does not decode is deferred.

Each server *endorses* its transcript to all others, and multiplies its selector shares by its shares of the rows. It answers
short windows first, and abandons long ones 1.6 rounds after the deadline.

The gateway sees the syndromes of the replies, so every honest reply must lie on one polynomial. Four rules ensure that they
reveal nothing.

| rule | without it |
|---|---|
| All checks end before any reply. | A dealer's error in one lane spoils some rows and not others. |
| A server replies only if it has verified its selector shares, has the agreed header, and holds every row of the window intact. | Its error depends on the selector. |
| A server durably endorses one transcript per round and set of pads, and replies only once more than (n + t) / 2 members have endorsed the same. | The difference of two replies shows which polls are dummies. |
| Each width has its own pads. For each checksum, the client sends only one syndrome of them per key holder beyond that width's quorum. | A further one is a linear function of the reply. |

### The second attempt

A leader can use up a set of pads without enough replies. Each set therefore has its own syndromes and checksum seeds, and a leader
names the set that the fewest servers report as used. The second leader is at least t members away from the first.

An endorsement states whether its server is *ready* to answer 90% of its selected fetches, *lacks data* whoever leads, or is
*obstructed* by this leader's decisions. A connected member is *missing* if it is obstructed or has not endorsed. While a server
scans, it starts a second attempt unless the endorsers exceed (n + t) / 2, and the ready ones reach the quorum q of half rows, by this margin
([sufficiency.rs](../crates/qpost-server/src/pipelines/poll/sufficiency.rs)):

| first case that applies | margin | ready endorsers of 500 |
|---|---|---|
| The missing servers could not complete that quorum. | It is not required. | |
| None is missing, the server is overloaded, or the attempt's transfers need over 0.25 rounds. | 0 | 342 |
| Up to t / 10 are missing. | 1 | 343 |
| More are missing. | t / 4, and at least 1 | 367 |

A server that the manifest omits enters the second attempt too. The others follow more than t participants, so omitted servers alone
cause none. A server that endorses for the second time only announces its shares, and a gateway that has decoded a reply requests none.

A first attempt that has taken 0.25 rounds beyond its transfers is abandoned at 0.85, in time for the retry. That requires a
server without overload, which answered the previous round's polls by 0.75.

### The budget of long fetches

Short fetches are free. Long ones share a budget of 1.5 billion multiplications per second of the round, which suffices for 80
fetches of 4.5 million rows, or 2,100 of 50,000. They are admitted in the order of their *priority*, and the others are deferred. The
priority in pass f is the cost times frac(0.618 f + H(client)), so that each client gets a similar part of the budget at regular
intervals, or all that it asks for. A client multiplies it by up to 16 as its lagging rows get scanned.
Sweeps follow all other fetches.

Servers order the requests for the next polls in the same way, and each reply states the lowest priority that does not fit. A client at
or above that limit sends a short fetch instead.

A window with strided levels is also deferred if its end is over 8 Q rows from the newest, since no other fetch would share its disk reads.
