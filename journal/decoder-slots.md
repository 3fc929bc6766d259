# Decoder slots, batch fingerprints and balance

A model did this work, and another reviewed it.

## Problem

Repair was the largest item of `qpost plan`, 6.7 MB per server and round at 500 servers. The newcomers' own shares are 5.3 MB of that, and cannot
shrink without [a shorter retention or fewer holders](steady-repair.md#roofline). The rest was decoding after joins and departures. The plan also omitted most of the requests and
fingerprints, which are a calculated 7% of the shares. The busiest established server had measured 1.39 times the planned mean.

A departed server's decoded chunks are lost, and restoring each takes k shares. So k / n of the store per departure, 0.8 MB, is the floor of decoding.

## Changes

| change | calculated gain at 500 servers |
|---|---|
| **Slots on the ledger.** A join moves no chunk, and takes those of the next departure. | 0.25 MB on the mean server |
| Slots are equal, where hashing gave 117 ± 11 chunks. A newcomer serves its own after 10 rounds instead of 41. | About 0.6 MB on the busiest |
| Servers with 5 Mbit/s serve their slots. | 0.5 MB on the others, and 5 MB more on each of them |
| **One fingerprint per batch**, and run-length encoded lists | 0.3 MB on the mean server |
| Decoders download from the holders with the least **total** upload, and not the least repair. | Up to 1 MB of the spread |
| Two decodings at a time instead of four, and one copy less | 16 MB of memory at most, instead of about 60 |

**Slots alone would have gained nothing.** With 45 newcomers, each chunk is requested every 1.2 rounds. Spare decoders would decode nearly all chunks of
a departed server before its successor has them. So a requester postpones such a chunk. That only reorders its repair, since the last batch never waits.

A slow newcomer now also downloads its cache, which takes it 14% longer. A fast one takes 55 rounds instead of 57, so about as many servers hold all rows.

A liar about its upload can shed its own part of the stored shares, which adds at most a quarter to the others' parts. Or it attracts the first
requests, and later passes ignore its claim. No claim affects the slots.

## Measurements

The changes were measured together, in one run of each version. None was run at 500 servers, and so neither was a slow newcomer that fills a whole cache.

| `measure_churn_at_60_servers`, hours 3 and 4, MB per round | before | after |
|---|---|---|
| Mean server. The newcomers' own shares are a calculated 0.166. | 0.199 | 0.185 |
| Busiest established server | 0.225 | 0.192 |
| Fewest servers with all rows | 57 | 57 |

The next runs had 100 server processes and 1,000 clients on loopback, 12 rounds of 30 s, two replacements, and 1.2 days of rows under steady repair. A tenth of the servers
was paced to a quarter of the rate. Both have graded shares. They were stopped after one round of draining, so neither passed the checker.

| MB sent per round | before | after |
|---|---|---|
| Mean server, and its repair | 14.98, 1.30 | 14.85, 1.14 |
| Mean fast established server, and its repair | 16.86, 1.51 | 16.52, 1.16 |
| Mean slow server | 2.01 | 3.07 |
| Busiest established server | 17.73 | 17.21 |
| The same relative to the mean server | 1.18 | 1.16 |

Repair is only 8% of these runs, against 30% at the reference size, so it has little with which to even out the rest.

| one newcomer, 30 servers of which 6 are faulty: rounds, and bytes relative to its data | before | after |
|---|---|---|
| They send no shares | 6.3, 1.94 | 5.3, 1.82 |
| They send wrong shares | 5.1, 1.83 | 4.3, 1.75 |

| `measure_responder_time`, three alternating runs, µs per chunk | before | after |
|---|---|---|
| A fingerprint, with its read | 16.1, 17.0, 16.5 | 14.8, 9.5, 9.3 |
| A repaired share | 729, 595, 616 | 855, 603, 594 |

That takes a calculated 0.12 s off repair's 0.35 s per round. A server still reads 1.3 GB.

## What failed

- **Charging the download rate after a batch**, to leave out its postponed chunks, slowed a newcomer by 30%. The rate limiter earns no credit while a batch is
  under way. The charge comes first again, and postponed chunks are refunded.
- **A weight for each row of the batch** kept the vector-matrix product, at 17.9 µs. A weight for each span and each position makes two dot products.

## Not built

| option | why not |
|---|---|
| An even assignment without ledger state | Minimal movement needs the order of the departures. |
| Taking slots from absent members | Sleepers would lose their caches, and each chunk would be decoded twice. |
| Assigning replies by upload | Whole rows need nearly every holder. |
| Fingerprints that holders compute in advance, under secret-shared challenges | One read would serve 64 newcomers, but it needs a joint challenge for each, 272 holders instead of 172, and more multiplications. |

## The plan

The busiest server was the mean plus 12%. The plan now divides dealings among the fast servers, and replies among the fast established ones, and adds 5%.
That margin, the ledger's bytes and the connections' are **fitted** to the second run above, so agreement with it validates nothing. The 1.2 decodings per
departure are an estimate: the 60 simulated servers, which are replaced at once, need about 1.1. Before the fit, the plan's mean was 4% below that run's. Half of the gap
was replies, of which servers sent 12% more than planned. Lost packets were not part of it.

## The rules in detail

This describes commit e3cc622f.

### Repair

Pass the repair topic's messages to `RepairHandle::deliver_message`, publish the ledger's `RepairView`, and run `run_repair`.
The unit is a *chunk* of k rows, of which a share has 54 KB in every code. A *span* is the missing part of a chunk. A server takes up
to 256 spans at a time, newest first:

1. It asks random members which spans they hold. A span with fewer than k + t holders is retried later.
2. It asks each chunk's decoder for its own share. A decoder downloads k shares once, verifies them, and caches the result. It takes them
   from the holders that claim the least total upload in the last 16 rounds, which evens out the servers' traffic. For half a round after a server
   has connected to a quorum, it skips the chunks whose first decoder is not connected yet.
3. It draws a random challenge, and collects the members' fingerprints of their shares. These form codewords of the same code.
   Once k + t of them agree, they determine the fingerprint of the server's own share. One fingerprint covers the whole batch. If that
   fails, each span gets its own, for the next 60 rounds.
4. It stores the shares that match. A server that sent a wrong share or fingerprint is not asked for 60 rounds.

With at most t faulty members, a wrong share passes step 3 with probability 2^-60. Each step ends with its quorum, and a server that
has left a request unanswered is asked last until it responds. So are the servers with the slowest links, except as owners. Between a round's deadline and its
commit only the newest rows are requested, and one batch of others every 2 rounds.

| limit | chunks per round |
|---|---|
| download, R | 70, or (1 + k / n) / 55 of the retained chunks if that is more. The newest 64 never wait. |
| download of rows that under 80% of the members hold, or of a code on which polls wait | 4R. The server's own decoding still counts against R. |
| any download | What half of the server's link carries. A batch is requested at the link's rate. |
| stored shares that a decoder downloads, except to re-encode | 40, or R / 32 if that is more. For 16 commits after receiving a slot, up to 3R / 4, and nR / 40 for all such members together. Beyond it the decoder answers that it is busy. |
| upload to all peers | 4R |
| upload to one peer | 16R / n, and at least 16. The peer that has used least is served first. |

### Decoders

The ledger has 32 to 64 *slots* per member, and a chunk's index selects one. The slot's *owner* is the chunk's first decoder. Rendezvous hashing
ranks three spare ones, and if all fail, the server decodes the span itself.

Each commit gives the slots of former members to the members with the fewest, which are usually newcomers. Other slots move only while a member has
3% more than the even share, and then one in 256 per commit. Absent members keep their slots.

| the owner | the requester |
|---|---|
| Refuses, because of its traffic limit or a link that carries under R / 4 | Asks a spare decoder. |
| Is down, silent or busy | Postpones the chunk once, for 16 rounds or until no other batch is left. It then asks the owner and the spare decoders. |
| Is excluded, or has missed 5 commits | Postpones nothing. The same holds for the newest 64 chunks, rows that under 80% of the members hold, and re-encoding. |

### Re-encoding

Re-encoding is the repair of the target code from another stored code, which may be one of 0.1.0. A decoder's k shares determine
all cells, so it computes a share in any code. Fingerprints then combine blocks that hold whole stripes of both codes, so those of
the old code determine those of the new one, and step 3 stays the same.

All servers re-encode at once, so each starts every 4,096 chunks at another one. The ledger decides when polls switch and when the
old code is deleted.

### Limits

- A row that fewer than k + t reachable members hold is not repaired, although k would determine it.
- The first newcomer after a time without churn finds the caches cold. By the decoding limit, 4.2 million rows at 500 servers then take it
  at least 3.5 hours instead of one. A 5 Mbit/s link needs 3 hours for them.
- Each repaired chunk is read by over k + t servers for its fingerprints. At 500 servers and 10% churn an hour, each reads 27% of its store per minute.
- Servers that return together all ask the same decoder for each missed chunk, which sends 54 KB to each.
- Corruption is found when a poll or another server's repair reads the row. There is no background scrub.
