# Roofline of a round

Figures are for the mean server and one round without failures, with all clients online and 7 days of rows. Each cell has the *reference*
size, 500 servers and 5,000 clients on 20 Mbit/s, and then the *large* one, 1,000 servers and 50,000 clients on 50 Mbit/s. Round trips take 100 ms.
"Now" is `qpost plan`, which [write-path.md](write-path.md) compares with measurements. Everything else is calculated.

## The unit of cost

A reshare of M elements, from l_s lanes and degree D to l lanes, has M / (l_s l) sharings. Each of D + 1 dealers sends n - t shares of each.
Dealing one takes (n - t)(t + l) multiplications, and combining it (D + 1) l_s. "Least" assumes full lanes, 31 bits per element,
no spare or surplus dealers, and no checks. It bounds this design at the quorums of a healthy network, which allow 90 or 180 lanes, and not every protocol.

Bytes per server grow as the clients divided by n. Messages grow as n, because each all-to-all exchange has one for each peer.

## The write path

| step | least MB | now | the gap | exchanges | data packets | multiplications, 1e9 | seconds before the commit |
|---|---|---|---|---|---|---|---|
| Relay and forward | 0.35, 2.3 | 1.22, 9.0 | The committee stores a cell 4.7 times. | 1 | 800, 3,700 | Small | |
| Preparation | 0.10, 1.6 | 0.52, 6.0 | The basis; sums from all servers; the positions | 2.6, 8.3 | 1,700, 12,500 | 0.03, 0.8, and roots | |
| Input | 0.42, 2.6 | 0.82, 6.2 | t surplus dealers; the first matrices | 2 | 1,400, 6,100 | 0.06, 0.8 | 0.7, 1.7 |
| First stage | 0.92, 5.7 | 1.34, 8.7 | The second matrices, twice; 84 of 90 lanes; constraints | 3 | 2,400, 9,000 | 0.10, 1.4 | 0.9, 2.0 |
| Addresses, and every eighth round the mailboxes | 0.37, 7.3 | 0.58, 10.5 | Two sets of lanes are merged, where the dealers allow four, or three. | 2 | 1,200, 9,000 | 0.04, 1.9 | 0.7, 3.4 |
| Second stage and new sums | 1.70, 8.6 | 2.05, 10.3 | Spares; 81 of 90 lanes in a rectangle | 2 | 2,400, 9,200 | 0.56, 20 | 1.2, 2.3 |
| Check of products | 0 | 0.13, 0.5 | | 3 | 1,400, 3,000 | 0.01, 0.1 | 0.3, 0.4 |
| Rows | 0.64, 3.2 | 0.92, 5.3 | Spares; every server gets all entries | 0.6 | 1,000, 4,400 | 0.06, 0.5 | |
| **Total from the preparation on** | **4.2, 29** | **6.4, 47** | | **15, 21** | **11,500, 53,000** | **0.9, 25** | **3.8, 9.8** |

With narrow lanes that total is 8.9 or 66 MB. Three factors make up the least bytes of a stage, which are 19 times a server's part of the bodies.
Each result goes to the n - t servers without a seed, which is 4.4 shares per value at 90 lanes. Each has 379 dealers per 90 values, or 4.2.
Both fall only with more lanes, and so with fewer spare servers. [wide-lanes.md](wide-lanes.md) has that trade, and
[write-path-prototypes.md](write-path-prototypes.md) the designs that avoid a reshare.

The new sums have a floor of their own. A round's 5,000 cells change at most 5,000 mailboxes, but any of them could be the recipient of 512,
so all 1,254 sums of each get a new sharing. That costs as much as a stage, whoever is online. The addresses are 2√(N / l) sharings per cell, so they
grow as N^1.5, and the sums' multiplications as N².

A step's seconds are 50 ms for each hop, plus the time in which one dealer sends its dealings. Fewer dealers save bytes, but no time.
The manifest and the ledger add 6 hops, and arithmetic 0.03 or 0.7 s. The rest of a measured commit is pacing, stragglers and retransmissions.

## Reading, repair and the rest

| step | least MB | now | the gap |
|---|---|---|---|
| Forwarding fetches | 0.11, 1.1 | 0.24, 2.4 | Headers and nonces |
| Selectors | 3.10, 62.0 | 3.65, 67.3 | Spares, and long windows. A single dealer would need 2.3, 46.5. |
| Replies | 2.48, 12.5 | 2.59, 13.0 | Spares |
| Mailbox replies | 0.09, 0.5 | 0.21, 1.4 | All servers send, with MACs. |
| To clients | 0.28, 1.4 | 0.37, 2.0 | Mailboxes are raw shares. |
| Repair at 10% churn an hour | 4.8, 24 | 6.6, 33 | Decoders change with the membership. |
| Ledger, checks of layers, framing | 0 | 0.9, 2.3 | |
| **Total, with the write path** | **16.6, 146** | **22.3, 184** | |

So the targets of 16 and 150 MB on the *busiest* server are about the least that the *mean* one needs in this design. With 1,000 of the
5,000 online, the mean server sends 12.3 MB, of which the write path is 3.1 and the repair of 30 days 5.6.

## The busiest server

| cause | above the mean |
|---|---|
| With a tenth of the servers light, the others deal and receive their part. | 11% of all reshares |
| A server deals a layer completely or not at all. One that deals in all of a round's layers sends 6.9 MB for them instead of 4.9. | It evens out over rounds. |
| The leader sends each server a decision and a Merkle path in each layer. | 1.4 MB, or 3.6 MB, in one round of n |
| Repair | 20% of repair |

## CPU and memory

| resource | reference | large |
|---|---|---|
| Scans: 1e10 or 2.1e11 multiplications, at the measured 25e9 per second | 0.4 s | 8 s |
| Other multiplications | 0.04 s | 1.2 s |
| Roots of the power sums | 0.04 s | 0.6 s |
| Messages: about 35 or 41 per peer, at the measured 62 µs | 1.1 s | 2.5 s |
| Encryption and decryption, at the measured 1 GB/s | 0.05 s | 0.4 s |
| One copy of the dealings of the largest layer of the write path | 2.6 MB | 13 MB |

At the reference size, the number of messages limits the CPU time. At the large size, the scans do.
