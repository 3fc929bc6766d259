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
