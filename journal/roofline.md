# Roofline of a round

Figures are for the mean server and one round without failures, with all clients online and a full dropbox of 7.5 days. Each cell has the *reference*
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
| Relay and forward | 0.35, 2.3 | 1.22, 8.9 | The committee stores a cell 4.3 times. | 1 | 800, 3,700 | Small | |
| Preparation | 0.10, 1.6 | 0.52, 6.0 | The basis; sums from all servers; the positions | 2.6, 8.3 | 1,700, 12,500 | 0.03, 0.8, and roots | |
| Input | 0.42, 2.6 | 0.82, 6.2 | t surplus dealers; the first matrices | 2 | 1,400, 6,100 | 0.06, 0.8 | 0.7, 1.7 |
| First stage | 0.92, 5.7 | 1.34, 8.7 | The second matrices, twice; 84 of 90 lanes; constraints | 3 | 2,400, 9,000 | 0.10, 1.4 | 0.9, 2.0 |
| Addresses, and every eighth round the mailboxes | 0.37, 7.3 | 0.58, 10.5 | Two sets of lanes are merged, where the dealers allow four, or three. | 2 | 1,200, 9,000 | 0.04, 1.9 | 0.7, 3.4 |
| Second stage and new sums | 1.70, 8.6 | 2.05, 10.3 | Spares; 81 of 90 lanes in a rectangle | 2 | 2,400, 9,200 | 0.56, 20 | 1.2, 2.3 |
| Check of products | 0 | 0.13, 0.5 | | 3 | 1,400, 3,000 | 0.01, 0.1 | 0.3, 0.4 |
| Rows | 0.64, 3.2 | 0.92, 5.3 | Spares; every server gets all entries | 0.6 | 1,000, 4,400 | 0.06, 0.5 | |
| **Total from the preparation on** | **4.2, 29** | **6.4, 47** | | **15, 21** | **11,500, 53,000** | **0.9, 25** | **3.8, 9.8** |

The last two preparations of a batch now have the narrow grid, which adds 0.1 MB to these rows at the reference size. With narrow lanes that total is 8.9 or 66 MB. Three factors make up the least bytes of a stage, which are 19 times a server's part of the bodies.
Each result goes to the n - t servers without a seed, which is 4.4 shares per value at 90 lanes. Each has 379 dealers per 90 values, or 4.2.
Both fall only with more lanes, and so with fewer spare servers. [wide-lanes.md](wide-lanes.md) has that trade, and
[write-path-prototypes.md](write-path-prototypes.md) the designs that avoid a reshare.

The new sums have a floor of their own. A round's 5,000 cells change at most 5,000 mailboxes, but any of them could be the recipient of 512,
so all 1,254 sums of each get a new sharing. That costs as much as a stage, whoever is online. The addresses are 2√(N / l) sharings per cell, so they
grow as N^1.5, and the sums' multiplications as N².

A step's seconds are 50 ms for each hop, plus the time in which one dealer sends its dealings. Fewer dealers save bytes, but no time.
The manifest and the ledger add 6 hops, and arithmetic 0.03 or 0.7 s. The rest of a measured commit is pacing, stragglers and retransmissions.

## Reading, repair and the rest

Half of the clients poll in a round, and get [whole rows](whole-rows.md) from the nine tenths of the servers that have all rows.

| step | least MB | now | the gap |
|---|---|---|---|
| Forwarding fetches | 0.09, 1.9 | 0.31, 4.2 | Headers, nonces and MACs |
| Selectors | 1.36, 36.2 | 1.56, 41.7 | Spares, and the polls that follow canaries. A single dealer would need 1.0, 27. |
| Replies | 1.50, 7.6 | 1.79, 9.0 | All holders of the rows send, and not only a quorum; canaries |
| Mailbox replies | 0.05, 0.3 | 0.18, 1.2 | All servers send, with MACs. |
| To clients | 0.29, 1.4 | 0.32, 1.6 | A mailbox is a whole polynomial. |
| Repair at 10% churn an hour | 5.3, 27 | 6.3, 32 | The least is the newcomers' own shares. A departure also costs the [decoding](decoder-slots.md) of its slots. |
| Ledger, checks of layers, framing, pulls | 0 | 1.5, 3.6 | |
| **Total, with the write path** | **13.1, 106** | **19.7, 149** | |

A run of the reference network measured 13.2 MB on the mean server without repair, where the plan has 13.4. Its [repair](steady-repair.md#the-labs-steady-state) was 5.3 MB.
The busiest server sent 21.3 MB, and the median client moved 67.4 KB.

The mean server is thus at 1.5 and 1.4 times this design's bound. No single gap exceeds 1 MB at the reference size, apart from the last row, which has five kinds.

## The busiest server

| cause | above the mean, at the reference size |
|---|---|
| With a tenth of the servers light, the others deal and receive their part. | 0.9 MB |
| Newcomers answer no polls, and light servers few of half rows. | 0.4 MB |
| Relaying, pulls, leading, and layers that a server deals completely or not at all. [Turns by upload](dealer-turns.md) even out most of it. | 5%, or 1.0 MB |
| **The busiest established server** | **22.0 and 169 MB** |

**The goal of 16 MB is out of reach in this design.** The bound alone gives a fast server 14.0 MB. The committee's tolerance of ten Byzantine members adds 0.9, decoding 0.8, and the
frames and checks of the least exchanges about 0.8. That is 16.5 MB without any spare server. Three floors would have to move:

| floor | MB | what would lower it |
|---|---|---|
| Every cell is stored for a week at 6.9 times its size, and a newcomer downloads its whole share. | 5.3 | A wider code, which the reply quorum 2t + 2c + k - 2 forbids, or [not storing dummies](write-path-prototypes.md#removing-dummies-from-storage), which weakens a promise |
| Two stages and the new sums are reshared at 19 times their size. | 2.6 | Fewer spare servers, or a lower t |
| A poll has 150 selector sharings, and a reply 414 shares for 72 values. | 2.9 | A [smaller field](whole-rows.md#not-built-a-field-of-11-bits), for the selectors alone |

## A client

| KB per round at the reference size | least | now | the gap |
|---|---|---|---|
| Submission | 18.2 | 23.2 | MACs, and a digest for each member |
| Polls | 9.3 | 12.5 | MACs, canaries and syndromes |
| Six cells | 26.1 | 26.1 | |
| Mailbox | 2.5 | 5.5, or 7.1 with narrow lanes | The t random coefficients of each polynomial |
| Framing | 0 | 0.9 | |
| **Total** | **56.1** | **68.1, or 69.7** | |

The goal of 50 KB is below that bound. An epoch adds about 90 KB once an hour.

## CPU and memory

| resource | reference | large |
|---|---|---|
| Scans: 5.6e9 or 2e11 multiplications, at the measured 25e9 per second | 0.2 s | 8 s |
| Repair: the fingerprints of 1.1 or 11 GB, and the newcomers' shares | 0.25 s | 2.3 s |
| Other multiplications | 0.04 s | 1.2 s |
| Roots of the power sums | 0.04 s | 0.6 s |
| Messages: about 35 or 41 per peer, at the measured 62 µs | 1.1 s | 2.5 s |
| Encryption and decryption, at the measured 1 GB/s | 0.05 s | 0.4 s |
| One copy of the dealings of the largest layer of the write path | 2.6 MB | 13 MB |

These times are of loopback. On links with an MTU of 1,500 and losses, the median server of that run took 2.5 s, and the busiest 3.4.
At the reference size, the number of messages limits the CPU time. At the large size, the scans do.
