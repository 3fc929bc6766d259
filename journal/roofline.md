# Roofline of a round

Figures are for the mean server and one round without failures, with all clients online and 7 days of rows. Each cell has the *reference*
size, 500 servers and 5,000 clients on 20 Mbit/s, and then the *large* one, 1,000 servers and 50,000 clients on 50 Mbit/s. Round trips take 100 ms.
"Now" is `qpost plan`, which [write-path.md](write-path.md) compares with measurements. Everything else is calculated.

## The unit of cost

A reshare of M elements, from l_s lanes and degree D to l lanes, has M / (l_s l) sharings. Each of D + 1 dealers sends n - t shares of each.
Dealing one takes (n - t)(t + l) multiplications, and combining it (D + 1) l_s. "Least" assumes full lanes, 31 bits per element,
no spare or surplus dealers, and no checks. It bounds this design at today's quorums, which allow 75 or 150 lanes, and not every protocol.

Bytes per server grow as the clients divided by n. Messages grow as n, because each all-to-all exchange has one for each peer.

## The write path

| step | least MB | now | the gap | exchanges | data packets | multiplications, 1e9 | seconds before the commit |
|---|---|---|---|---|---|---|---|
| Relay and forward | 0.35, 2.3 | 0.65, 4.6 | The committee's code doubles a cell. | 1 | 800, 3,700 | Small | |
| Preparation | 0.18, 2.6 | 0.46, 6.2 | The basis; sums from all servers | 2.6, 8.3 | 1,500, 11,000 | 0.03, 0.9, and roots | |
| Input | 0.46, 2.8 | 0.86, 6.6 | t surplus dealers; the first matrices | 2 | 1,500, 6,400 | 0.06, 1.0 | 0.7, 1.7 |
| First stage | 1.22, 7.6 | 1.55, 11.1 | The second matrices; constraints | 3 | 2,300, 10,600 | 0.11, 1.7 | 1.1, 2.7 |
| Second stage | 1.22, 7.6 | 1.42, 8.3 | Spares; 72 x 70 of 75 x 75 lanes | 2 | 1,800, 7,600 | 0.10, 1.2 | 1.0, 2.1 |
| Addresses | 0.90, 14.7 | 1.10, 17.5 | A tenth of the dealers are spares. | 2 | 1,500, 14,600 | 0.07, 2.5 | 1.4, 7.7 |
| Mailboxes | 0.62, 3.1 | 0.73, 3.9 | Spares; incomplete rectangles | 2 | 1,200, 4,400 | 0.24, 9.8 | 0.6, 1.1 |
| Check of products | 0 | 0.11, 0.7 | | 3 | 1,400, 3,000 | 0.02, 0.3 | 0.3, 0.4 |
| Rows | 0.71, 3.5 | 0.85, 4.1 | Spares | 0.6 | 900, 3,300 | 0.06, 0.5 | |
| **Total** | **5.7, 44** | **7.7, 63** | | **18, 24** | **12,900, 65,000** | **0.7, 18** | **5.1, 15.7** |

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
| A server deals a layer completely or not at all. One that deals in all of a round's layers sends 9.4 MB for them instead of 5.7. | It evens out over rounds. |
| The leader sends each server a decision and a Merkle path in each layer. | 1.4 MB, or 3.6 MB, in one round of n |
| Repair | 20% of repair |

## CPU and memory

| resource | reference | large |
|---|---|---|
| Scans: 1e10 or 2.1e11 multiplications, at the measured 25e9 per second | 0.4 s | 8 s |
| Other multiplications | 0.04 s | 1.1 s |
| Roots of the power sums | 0.04 s | 0.6 s |
| Messages: about 35 or 41 per peer, at the measured 62 µs | 1.1 s | 2.5 s |
| Encryption and decryption, at the measured 1 GB/s | 0.05 s | 0.4 s |
| One copy of the dealings of the largest layer of the write path | 2 MB | 25 MB |

At the reference size, the number of messages limits the CPU time. At the large size, the scans do.
