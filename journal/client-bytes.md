# A client's bytes

## Problem

At 500 servers and 5,000 clients, a client moved 91 KB per round at its sockets, against a target of 64 KB. The same paths
cost each server 2.6 MB. Unless a figure is called measured, it is counted from the encodings as `qpost plan` does, for that
network and one round.

| part | why it had that size | before, KB | now | least |
|---|---|---|---|---|
| Submission | (400 shares of 9 rows + 500 MACs of 2 elements) × 15 / 7 | 39.4 | 18.5 | 13.1 |
| Polls | 400 shares of 6 rows + 500 MACs of 2 elements | 13.6 | 11.2 | 9.3 |
| Poll replies | 6 cells of 1,124 elements | 27.0 | 26.1 | 26.1 |
| Mailbox | 174 shares of 7 rows | 4.9 | 3.5 | 2.0 |
| The same mailbox again | The commit came after the middle of the round | 4.9 | 0 | 0 |
| Acknowledgements and framing | 15 members | 0.8 | 0.8 | 0 |
| **Total** | | **90.6** | **60.2** | **50.5** |

The least is the roofline of this design: n - t shares per l_in secrets and per poll, no MAC, no padding, and 31 bits per
element. **48 KB is therefore out of reach** with these sharings. Seven texts alone are 28.7 KB. The download of each epoch
comes on top.

## Each change's own gain

| change | client, KB | server, KB | price |
|---|---|---|---|
| The gateway computes and relays the 15 shares | -20.3 | +372 | One more hop before the acknowledgement. A failed gateway costs 0.1 rounds and 39 KB. |
| The gateway forwards whole envelopes, with pieces on request, and sets of clients are bitmaps | 0 | -811 | One round trip before the manifest if a gateway has failed. |
| Nonces of 62 bits instead of 124 | 0 | -80 | Two sharings of one client in one round collide with probability 2^-62. |
| A fetch's MACs of 31 bits instead of 62 | -2.0 | -20 | See below. |
| 31 bits per element instead of 32 | -1.9 | -58 | A slower encoding, which only these paths use. |
| A version of a mailbox is repeated at 0.9 of the round instead of 0.5 | -4.9 | -240 | Applies only while commits are late. A client that lacks that version then polls a round later. |
| Spare servers defer their shares of replies | 0 | -126 | A reply is one grace period late if over 5% of the servers withhold theirs. About 240 reports per gateway. |

Wider lanes of the mailboxes, which were built for the servers' sake, saved a client another 1.2 KB. A server now sends 1.62 MB
on these paths: relay 360 KB, forward 243, polls 247, returns 475, and 297 to clients.

## Measured

One run each of 100 server processes and 1,000 clients, for 3 rounds of 24 s on a busy machine. Server figures are the mean
payload that a server sends.

| KB per round | before | with the relay, nonces and MACs | with all changes |
|---|---|---|---|
| Client, both ways at its sockets | 79.5 | 63.8 | 55.5 |
| Relay and forward | 434 | 420 | 408 |
| Forwarded polls | 154 | 142 | 139 |
| Returned polls | 453 | 453 | 373 |
| Returned mailboxes | 301 | 299 | 56 |

The first two runs committed after the middle of each round, and so sent each mailbox twice. The third committed earlier, and had
the wider lanes, so it does not show the gain of the later repeat. At this size an envelope is long, and pieces were nearly free
of overhead, so the relay only breaks even for servers. The first two runs stopped after 2 further rounds, with 4 and 3 of 146
messages unread. The third read all. No run at 500 servers has measured these changes.

## Why the tolerances are unchanged

- Every member still fsyncs the same share of the same 7-of-15 code. The client sends it the share's digest, so the gateway can
  only withhold it, and then the client sends it.
- A holder that gets no valid part asks the members for the pieces that they used to send unasked. If those come too late,
  all members send them at the next deadline.
- A part counts only if 7 members list the submission. Otherwise a gateway could bring in one that its committee refused for a
  backlog or a full dropbox.
- The gateway sees all envelopes, as any 7 members did. Secrecy rests on the link keys.

## Two sharings of one round

A holder takes the first valid part from any member. A review by a language model found that a committee could move a client's
clock forward and back, obtain two sharings of one round, and mix them, so that the syndromes open their difference. Fetches
always had that flaw, and the relay lowered the members that it takes for a cell from 7 to 1. A client now stores the rounds that
it has used. For a restored or copied client, the servers [agree on one nonce](copied-clients.md).

## The length of the MACs

A sharing among D + 1 + t dealers has distance t + 1. One forged share at an honest holder, with t wrong dealers, would alter
a cell undetected, and whether it is then rejected depends on its recipient. A coalition's gateways get 400 guesses for each of
1,000 clients per round. At 31 bits, one would succeed every 4 days, so a submission keeps 62 bits.

A poll does not rely on that distance: [an error has the same effect on every row](poll-integrity.md), and any client can give
a holder a wrong share or other targets. The fetch's MAC only keeps gateways from doing so at will, and 31 bits suffice.

## Not built

| option | gain | why not |
|---|---|---|
| Send shares to 11 members only | Client 10 KB | A submission would survive 4 failures, where 15 acknowledgements give 8. |
| Send 7 shares, from which members compute the other 8 | As the relay | Each of the 8 needs all 7: 1.5 MB per server. |
| All 15 members forward aligned pieces that include the nonce | None with the relay | Its 500 KB of larger shares cancel the gain. |
| Only the gateway forwards, with no requests | Server 20 KB | A fifth of the gateways could keep a fifth of the submissions out of each round. |
| One MAC and nonce for the submission and the fetch | Client 1.9 KB, server 70 KB | A holder could open neither without the other, and they fail and are retried separately. |
| The first row of the mailbox, and all rows every fourth round | Client 2 KB | Replies would differ in size by round, and a burst to one editor would wait up to 3 rounds. |
| Seed more holders in the last row, whose lanes are not full | Client 0.3 KB | A second layout of envelopes. |
| One window per fetch, and differences of columns | Server 30 KB | 0.3% of a server's bytes. |
| Polls of degree 293, with 143 seeded holders | Client 1 KB | 17% more dealers of digits: 160 KB per server. |

## 1,000 servers and 50,000 clients, on paper

| item | size | limit |
|---|---|---|
| A client's round | 80 KB, from 119: submission 27, polls 22, replies 26, mailbox and framing 4 | Misses 64 KB. Each poll takes a share for 800 holders, although its 151 elements fill under half of the lanes. |
| Relay, forward and forwarded polls | 7.0 MB per server, from 13.1 | |
| Largest request | 26 KB | 256 KiB |
| A member's batch with three rounds of pieces | 26 KB | 524 KiB |
| Connections per server | 999 servers and 750 clients | 65,536 descriptors in the systemd unit |
| Directory | 14 MB at 277 bytes per admission, in 49 pages of 284 KB | A response has 1 MiB. A client may download all of it once per round from each server. |
| Snapshot | The directory, and under 1 MB | 128 MiB |
| Dropbox at typical load | 12 GB per server | 32 GiB. Saturated load fills it in a week. |

No limit refuses that size. The directory is the weak point. A new client downloads 14 MB, which is 3 hours of its ordinary
traffic, and verifies 100,000 signatures. If all clients join at once, each server sends 700 MB. Below 230 kbit/s a page takes
longer than the 10 s after which the client also asks a second server, which slows it further. Each later admission costs one
small page, but the client rewrites its whole file.
