# Roofline of a round

500 servers, 5,000 clients, t = 100, 256 kept cells, one full window, no failures. Figures are for one server and one
round. Measured bytes of the joint computations come from the in-memory runs in [merged-reshares.md](merged-reshares.md).
The rows marked * were measured at the sockets of 500 processes, before submissions were relayed. All other
columns are counted on paper. The separate preparation of the permutations came later, and adds 8 exchanges to the 36 here.

## Bytes, multiplications and steps

A reshare of M elements, from l_s lanes and degree D to l lanes, needs D + 1 dealers, each of which sends a share to
n - t servers. Spread evenly, that is (M / l_s) ((D + 1) / n) ((n - t) / l) elements per server. Merging m sharings
multiplies l_s by m, and adds (m - 1) l_s to D. This bounds resharing at these lanes, not every conceivable protocol.
Dealing a sharing takes (n - t)(t + l) multiplications, and combining one
takes (D + 1) l_s.

| phase | least KB | measured KB | the gap | multiplications | exchanges, least / now |
|---|---|---|---|---|---|
| forward cells * | 375 | 1,071 | nonce, client list, unaligned codewords | small | 1 / 1 |
| input | 450 | 617 | spare dealers, filler bodies, masks | 46e6 | 1 / 1 |
| permutations | 410 | 1,068 | all 73 powers are reshared, a second copy of stage 1, and every server sends every sum | 39e6, and roots | 0 / 9 |
| first stage | 846 | 920 | spare dealers, unequal components | 75e6 | 1 / 1 |
| second stage, keep bits | 70 | 317 | 12 cells per block where the mean is 3.5 | 16e6 | 3 / 4 |
| kept cells and mailboxes | 600 | 763 | addresses, spare dealers, unfilled lanes | 60e6 | 2 / 3 |
| validation, checks, witnesses | 0 | 621 | constant per request or slice | 30e6 | 9 / 13 |
| forward polls * | 136 | 302 | nonce, targets | small | 1 / 1 |
| poll digits | 753 | 978 | batches are 85% full | 74e6 | 1 / 3 |
| scan | 0 | 0 | | 7,100e6 | |
| poll replies | 1,170 | 1,406 | planes are 85% full, spare dealers | 180e6 | 1 / 2 |
| return replies and mailboxes * | 465 | 729 | every server sends, and a mailbox may go twice | 30e6 | 2 / 2 |
| to clients * | 320 | 350 | | | |
| ledger * | | 242 | | | two decisions |
| framing * | | 600 | about 125 more for every 10 further exchanges | | |
| **total** | **5,600** | **10,000** | | **7,600e6** | |

Repair adds up to 2,700 KB, and needs 340 for one window ([dropbox-repair.md](dropbox-repair.md)). The leader of an attempt
sends about 1 MB more, mostly Merkle paths of coins; the role rotates. Permutations and polls run outside the time
from the deadline to the commit, which has 24 exchanges. At 100 ms round trips, an exchange with agreement costs 150 ms, so
latency alone is about 3.6 s, and 10 MB at 20 Mbit/s is 4 s.

## CPU, memory and disk

| resource | least | now |
|---|---|---|
| Multiplications, at the measured 25e9 per second | 0.28 s for the scan, 0.03 s for the rest | Shuffle and publish take 0.3 to 0.6 s in memory, on a busy machine. Allocation and message queues dominate the profile, and the matrix kernel is 8%. |
| Messages | about 20 ms per all-to-all exchange, measured | 44 exchanges and about 14 other messages per peer: about 1.2 s |
| Encryption, at the measured 1 GB/s | 0.02 s | |
| Memory traffic | 202 MB to read a window once | One pass over the window, and about 8 passes over each byte sent: 0.3 GB, or 0.03 s |
| fsyncs on the critical path | 1 for the seal, 1 for the commit, and those of two ledger decisions | The same, with at most 3 per decision. Not traced. |

The whole server takes 1.9 s per round on one machine with a nearly empty dropbox, and 2.7 s on separate machines with a full
window. A profile of 400 processes during their warm-up, before the merged reshares, had 36% in the kernel, 16% in the C library,
mostly its allocator, and 1% in the matrix kernel. No function had over 5%. The number of exchanges, not arithmetic, is the limit on CPU.

## What would close the gap (none of it is built)

| change | gain at typical load | price |
|---|---|---|
| MACs in place of the t surplus dealers, l = 125 | None without a new layout. About 4 MB with 400 live servers. | A new check to review. It detects but does not locate, so location still needs an attempt with surplus. Nothing for polls. |
| Replies in 375 lanes | 0.35 MB | Needs 475 live key holders, and a client could correct 12 liars instead of 50. |
| Reshare the old mailboxes only once per epoch | 0.2 MB | An adversary has 60 rounds to collect t + 1 shares, and newcomers hold none. |
| Open the power sums through relays | 0.2 MB | One more exchange, and a check of the relays. |
| Powers by baby steps and giant steps | 0.1 MB, or 3 MB at 1,000 servers | The matrices then start as products, which returns half of the gain. No fewer exchanges. |
