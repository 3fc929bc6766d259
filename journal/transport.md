# Transport

## Problem

500 servers form 124,750 connections, and clients add 75,000. A round has about 60 all-to-all steps of mostly small
frames. The costs that matter are CPU per message, memory per idle connection, and the handshakes at start-up.

All figures are from a 32-core AMD EPYC machine that ran other builds and tests at the same time.

## Cipher

`snow` 0.10, one core, encryption plus decryption of one message, median of three runs:

| resolver | cipher | 64 B | 1 KiB | 32 KiB |
|---|---|---|---|---|
| default (RustCrypto) | AES-GCM | 1.12 µs | 2.30 µs | 34.3 µs |
| default (RustCrypto) | ChaChaPoly | 3.18 µs | 4.89 µs | 70.7 µs |
| `ring` | AES-GCM | 0.19 µs | 0.40 µs | 8.6 µs |
| `ring` | ChaChaPoly | 0.50 µs | 1.36 µs | 31.5 µs |

The resolver matters more than the cipher for small messages. We use ChaChaPoly from `ring`. AES-GCM would save about
17 ms per server per round at 25 MB, about 1% of the 1.5 s target. But it is fast only with AES instructions, which some
small ARM boards lack (not measured), and its data limit per key would need rekeying.

## Handshake

IK would save half a round trip, but its first message can be replayed, and a seized server key reveals who made every
recorded connection. XK has neither problem, and needs three Diffie-Hellman operations per end instead of four. A guest
connection costs 0.52 ms of CPU for both ends, with TCP.

## Simultaneous dials

If only the lower id dialed, a restarted server would wait for the back-off of half its peers. So both ends dial. With
only the rule "a newer connection replaces the old one", each end can keep the connection that the other has closed.
Therefore a dial is confirmed before use, and the lower id wins once both have sent their hello. One race remains: the
losing hello can arrive after the winning connection is in use, and would replace it. The confirmation names the
abandoned dial for that reason. Without that check, `simultaneous_dials_lose_no_frame` fails.

## Memory and priority

Reads go through a stack buffer, and each record is allocated only while it is in flight. Send queues are in the
process, with `TCP_NOTSENT_LOWAT` at 16 KiB; otherwise the kernel would queue megabytes of a bulk frame ahead of a vote.
The effect of that option has not been measured on a slow link.

## Results

`mesh_benchmark 500 150 10 800`, one run:

| phase | wall time | CPU | anonymous memory per process |
|---|---|---|---|
| connect the mesh | 6.1 s | 152 s | 5.1 MB |
| 75,000 guest connections | 2.2 s | 58 s | 5.1 MB (reuses the memory of the handshakes) |
| one all-to-all step of 800-byte frames | 0.45 s | 11 s | 5.1 MB |

`mesh_benchmark 1 5000 1 1` gives 2 KB per idle connection end.

A message costs 44 µs for both ends, of which the cipher accounts for about 1.4 µs in isolation. A profile at 120
processes is flat, with 59% in the kernel. At 60 steps that is 1.3 CPU-s per server per round, so the remaining gain is
in fewer steps and in frames that share a write.

## The rules in detail

This describes commit e3cc622f.

### Mesh behavior

The priorities are normal, background and bulk. Frames of one priority arrive in order and without gaps within one connection. Frames to a disconnected peer are
dropped, and so are those queued when a connection ends. `get_connection_id` changes whenever that may have happened.

| event | response |
|---|---|
| A peer is added, or this server starts | It is dialed at once. 64 dials run together, and a slow one stops counting after 1 s. |
| A dial fails, or takes 20 s | Retry with jittered exponential backoff, from 100 ms to a third of the idle timeout (at most 20 s) |
| Both ends dial | One connection is confirmed before either end sends a frame. If both have sent their hello, the lower id wins. |
| A dial fails, and the peer has been disconnected for 3 s | The lower id dials once through a tunnel. |
| A connection ends on a detour | Either end dials through a tunnel at once. |
| A connected peer dials again | The new connection replaces the old one. |
| A key that is not a peer dials the mesh | The connection is closed. |
| Nothing was sent for a third of the idle timeout | A keep-alive of 24 bytes |
| Nothing arrived for half of the idle timeout, a record is missing, or either end uses a detour | A pull at every sixth of the timeout |
| Nothing arrives, or nothing can be sent, for the idle timeout (60 s) | The connection is closed, within a further sixth of the timeout. |
| The server sends or receives over a quarter of its pacing rate | That time counts only a quarter toward this pull and this timeout. |
| `set_pacing` was called | Records leave at that rate in all, in cyclic order of peer, starting with this server's successor. A record leaves only while none of a higher priority waits. A burst lasts 10 ms plus the thread's wakeup interval. |
| A frame exceeds its topic's limit in `Limits` | It is discarded as it arrives, unless `permit_large_frame` was called for it. |
| A fifth permitted large frame starts | The connection of the oldest incomplete one is closed. |
| The queues above their allowance exceed the shared pool | The connections that have been above it for longest are closed. |
| A frame has over 512 bytes | It starts a new record, so that pacing it delays no earlier frame. |
| `set_peer_rates` names a slower peer | A record that waited behind b bytes leaves no earlier than b bytes take at that peer's rate, less 200 ms. No record counts as longer than the waiting one. `exempt_next_records` lifts that for one record per peer. |
| A normal frame is queued behind a bulk frame | It waits for one record of at most 16 KiB, and for what the kernel already holds. |
| Over 500 handshakes arrive per second, after a burst of 250 | They wait, and source addresses take turns. Addresses from which a peer has connected have a separate rate. |
| 4,096 inbound handshakes of one of those two classes are pending | The oldest one of the source address with the most is closed. |
| `accept` fails | A quarter of the pending handshakes are closed, and it is retried after 100 ms. |

### Relays

Any peer forwards datagrams between two others, on the reserved topic 255. They carry only Noise ciphertext and
handshakes, so a relay can delay or drop them, but neither read nor alter them.

| use | how it works |
|---|---|
| Pull | `pull_frames(peer)` sends the index of the next expected record through two random peers, encrypted with the connection's keys. If the peer wrote that record at least 250 ms ago, it sends it and all later ones back on the same paths. The copies that TCP delivers later are skipped. This bypasses a retransmission timeout. |
| Detour | If a pull shows that a record has been on the socket for 1.5 s, the peer also sends its further records through that pull's relay, until a pull shows that the socket has advanced. The socket gets none once a pull shows a stall of 15 s more. A pull of a late record selects its relay anew. The connection and its frames thus survive a broken path. |
| Tunnel | Two servers that cannot connect run the ordinary handshake and records through one random peer, and count as connected. Both probe the direct path after 3 s and at doubling intervals of up to 5 minutes, and reconnect once it works. |

| bound | value |
|---|---|
| Records kept for pulls, per connection | 128 KiB, of two thirds of the idle timeout. One of over 128 bytes is freed once the peer acknowledges it. |
| Answers to pulls | An eighth of the bytes written, after a burst of 256 KiB |
| Pause of `pull_frames` | 4 to 64 idle timeouts, once the pulled copies of over a third of the peers have followed their originals, and few were new. A copy counts only if a pull of the last 4 idle timeouts requested it. The copies need more disjoint paths than a fifth of the servers, unless the sockets of over a third of the peers are *queued*. If those are queued at its end, it continues for 4 more. |
| Queued socket | Over a quarter of its records of the last idle timeout took longer than the fastest of the preceding timeout, by over a 400th of the timeout and 40 ms. Tunnels do not count. |
| Detours during that pause | Only after pulls that are 1.5 s apart have shown no progress of the socket |
| Bytes that a relay forwards for one source | Its paced rate divided by its peers, after a burst of 120 s. Exceeding it closes a tunnel, and drops the records of a detour. |

### Limits

- A peer can hold its queue's allowance, and one incomplete frame per priority. The default `Limits` allow 256 MiB each.
- A handshake costs the responder about 0.25 ms of CPU. An unauthorized peer that shares a peer's address also shares its rate.
- `snow` does not wipe its copies of keys, so a program should use an allocator that wipes freed memory.

`examples/mesh_benchmark.rs` measures a mesh of processes. `QPOST_SEED_COUNT=1000 cargo test -p qpost-net mesh_heals`
runs more seeds of the fault test.
