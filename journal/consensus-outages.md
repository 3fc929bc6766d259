# Consensus while servers are slow, dead or returning

## Problem

A slow or returning server must cost no more than a dead one, and a failure must not enlarge the work. Four simulated scenarios in
`qpost-consensus/src/tests/outages.rs` broke that. The propose timeout is 800 ms in each.

| scenario | cause | before | limit that the test now meets |
|---|---|---|---|
| A proposal is 400 ms late, 50 servers | Every server saw the proposer's prevote, and asked it for the block. | 105 copies sent | 25 |
| 10 of 50 servers return | All asked the first peer that reported its height. | 942 KB from one peer | 500 KB |
| The proposer is paused, and still connected | Only a disconnected proposer got the short timeout. | 920 ms | 400 ms |
| One of 4 validators sees the polka | Nothing spread it before that validator proposed. | decided in round 2 | round 0 |

## Options

Only the bold ones were built.

| option | verdict |
|---|---|
| A limit on a source's replies to all peers together | Byzantine peers could use it up, and stop catch-up. |
| **Requesters ask in groups of about 4 per source** | Each that is served becomes a source. Once a quarter have the data, nobody waits. |
| **A short timeout for a proposer that missed the previous height** | Its prevote precedes its proposal, and restores the whole timeout. |
| Malachite's broadcast of a lock's polka and proposal | It starts only in round 10, and then every locked validator sends both to all others. |
| **Fetching the polka of a precommit** | It works from round 0. Byzantine precommits without a polka can waste these requests, so they have their own timer. |
| Always running the precommit timeout | Each dead proposer would cost one more vote timeout, 2 s at 60 s rounds. |
| **Skipping it only after a quorum of nil prevotes** | That quorum and a polka would share an honest validator, so no lock exists. |

## At 500 servers

`measure_outage_of_a_fifth`, one seed, with all changes together. The first block of the outage got slightly worse. The 3,370 ms were not traced.

| step | before | after |
|---|---|---|
| healthy block | 240 ms, 1,256 KB | the same |
| first block of the outage | 230 ms, 1,256 KB | 270 ms, 1,306 KB |
| block whose first proposer is dead | 3,370 ms, 1,532 KB | 950 ms, 1,535 KB |
| return | 590 ms, 444 KB | 540 ms, 299 KB |

## The rules and their measured cost

This describes commit e3cc622f.

### One height

| event | rule |
|---|---|
| Start | The application has work, the proposer's proposal arrives, or more than a third have voted. An idle server only sends its height to 3 random peers per heartbeat. |
| Proposer | Up to 4 rounds go to `Validators::proposers`, and later ones to all members. A proposer that is disconnected, has voted at neither the previous height nor this one, or lacks the work, gets an eighth of the propose timeout. A proposer without work waits a quarter of it. |
| Proposal | If copies for all peers exceed 256 KiB, it goes through about √n random relays. |
| Prevote | For a fresh proposal, only while it is valid and endorsed. Votes of more than a third count as an endorsement, unless the block is far ahead of the clock. |
| Decision | A valid block and a quorum of precommits. Abstaining servers and non-validators follow by the same rule. |
| Missed message | The server sends one peer a bitmap of what it has, and receives the difference. No certificate is broadcast. |
| Request | While few peers have the data, servers ask in groups, one vote timeout apart, of about 4 per source. None waits over 8 vote timeouts. |
| Hidden lock | A server that sees a precommit without its polka fetches the polka and the proposal from the signer. This replaces Malachite's rebroadcast. |
| Failed round | The precommit timeout runs, unless both the prevotes and the precommits have a nil quorum. |
| Stall | The last two own votes are resent on each new connection, and at intervals that double up to 16 vote timeouts. |
| Lag | Blocks are fetched with their certificates, or a snapshot if they are pruned. Each peer is served 512 KiB/s, in bursts of 4 MiB. |

### Storage

| file under `consensus/` | content |
|---|---|
| `wal` | The state machine's inputs at the current height. It is fsynced before a vote or proposal is sent. |
| `wal-length` | The height, the length and the incarnation of `wal`, fsynced after it. |
| `incarnation` | A second copy of the incarnation. |
| `blocks-HEIGHT` | Decisions, each fsynced before it is applied. The two newest files are kept. |
| `snapshot` | The application's state, replaced every 32 blocks. |

A height that is decided in round 0 costs at most 5 fsyncs. A failed write ends the engine. Damaged blocks are discarded
and fetched again. `wal-length`, and a marker after each fsynced record, distinguish damage from a torn tail.

### Restart

After every start, a server asks each peer for its height and for the last vote that it saw of this server. It votes
once a quorum, itself included, has answered, and the others have had one vote timeout to do so.

The disk may be an old copy, so the server may also have voted unseen. It therefore abstains at the first two heights after it has
caught up, unless one with work stays undecided for the *stall timeout* of 4 propose and 4 vote timeouts. It also votes as soon as the
connected peers, without those that have started too, are no quorum.

### Cost

Per block, in the simulation, on a loaded AMD EPYC with the `test` profile. Time is wall time per server, and includes
encryption and the simulator. Bytes are the busiest server's payload. A vote has about 104 bytes.

| validators | time | sent, 1 KB block | sent, 50 KB block |
|---|---|---|---|
| 100 | 16 to 17 ms | 130 KB | 572 KB |
| 500 | 99 ms | 129 KB | 1,256 KB |

When 100 of 500 validators lose power and return, with 50 KB blocks and one seed. The propose timeout is 0.8 s, round trips take
20 to 60 ms, and links carry 200 Mbit/s, or 50 for a tenth. Time is virtual, until the last running server has the block.

| step | time | busiest server sent |
|---|---|---|
| healthy block | 240 ms | 1,256 KB |
| first block of the outage | 270 ms | 1,306 KB |
| block whose first proposer is dead | 950 ms | 1,535 KB |
| return, two blocks behind | 540 ms | 299 KB |

```text
QPOST_VALIDATORS=500 cargo test -p qpost-consensus --lib -- --ignored --nocapture
QPOST_SEED_FACTOR=25 cargo test -p qpost-consensus    # 2,275 random fault schedules instead of 91
```

### Limits

- A server on an old copy of its disk can sign conflicting recorded votes, if no peer reports its vote and the others cannot decide
  without it. It then counts as faulty for that height. Beside Byzantine validators, so does one that repeats a vote provisionally.
- Nothing is decided after a third or more of the validators are gone for good, or half are gone or provisional, until
  `Handle::offer_snapshot` installs a state with other validators or incarnations.
- Work that neither the proposer nor more than a third of the validators have does not start a height.
- A proposer that falls silent after it has shown that it has the work costs one whole propose timeout.
- A reply that takes over half a vote timeout is requested from another peer too, at doubling intervals.
- Equivocation is tolerated, but no evidence of it is recorded.
- A snapshot travels as one frame, and is as trustworthy as `Application::install_snapshot` verifies it to be.
