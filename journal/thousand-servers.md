# 1,000 servers and 50,000 clients

## The run of 0.1.0

Commit 5264451, on 125 virtual machines of 8 cores with eight servers each, 400 Mbit/s per machine and 100 ms round trips.
The clients ran on 25 more. The load was typical, with half a day of rows stored. [An earlier run](round-latency.md) with half
a core per server had failed too. This one was stopped after seven minutes, so it has no checker verdict.

Seconds after each round's deadline, on the median server:

| round | manifest | seal | publication starts | commit | polls answered | participants |
|---|---|---|---|---|---|---|
| 0 | 12 | 38 | 46 | 86 | 65 | 1,000 |
| 1, unprepared | 37 | 122 | 128 | 164 | 61 | 976 |
| 2 and 3 | none | | | | 78 and 73 | |
| 4, unprepared | 16 | aborted after 90 s | | | 79 | |

| per server and round | median | maximum | target |
|---|---|---|---|
| Bytes, over 4 rounds with one commit | 61.5 MB | 65.5 MB | 90 MB, for a round that commits |
| CPU | 8.9 s | 12.5 s | |
| Peak memory | | 330 MB | |

## What limits it

Neither bytes nor CPU: 65 MB take 10 s at 50 Mbit/s, and the median machine was about 60% idle. The time goes to waiting.

- **Every exchange waits for the slowest server.** The hosts took 2% of the median machine's CPU time, 9% or more of five
  machines', and 27% of one's. A machine's tunnels also used up to 1.7 cores. Which servers came last was not traced, so this is a
  suspicion. With about 24 exchanges before the commit, a wait of one `grace` each would be 48 s.
- **A late round makes the next one worse.** Polls and the next preparation start at fixed times, and then compete with the
  publication: it took 40 s in round 0. Every later preparation timed out, so each shuffle computed its own permutations, and
  the one that finished took 85 s instead of 26 s. A preparation that times out has wasted its bytes.
- **An abort at this size costs two rounds.**

## What to try

1. Trace the last servers of each exchange, with `qpost_mpc=trace`.
2. Stop waiting for a server that was last in the previous exchanges, while the quorum allows it. It would still receive its shares.
3. While the network is behind, skip the preparation, and keep the polls from overlapping the publication.
4. Reproduce it in the simulation first, with a few servers that pause at random. This run cost about 230 core-hours.

## Single components of 0.2.0 at this size

These are the fastest of 10 or 20 samples, on a 32-core AMD EPYC at a load of about 100. The ledger's times are from a build with debug assertions.
Provisioning and merging ran once.

| component | measured |
|---|---|
| A commit's block with 33 key announcements | 9.9 KB, applied in 81 ms |
| The hashed state, after 66 rounds | 971 KB, hashed in 6 ms |
| A snapshot | 15.2 MB, encoded in 18 ms and decoded in 145 ms |
| A block that adds a client | 17 ms |
| An epoch | 78 KB |
| One validator's votes of a block | 70 ms, twice those of 500 validators |
| Link keys of an epoch, at 46 µs each | 46 ms per client, and 2.3 s per server |
| A client's submission, fetch and reply | 1.0, 2.1 and 0.8 ms |
| A server before its first round | 55 MB |
| Provisioning 8 servers or 2,000 clients, without rows | 10 or 19 s, 127 or 69 MB of disk, and 790 or 420 MB of memory |
| Merging and checking the records of a run of 500 servers, with each client copied 10 times | 8 CPU-s. The originals have 3.7 MB, so this size has about 17 MB. |

Two things grew badly.

- **Routine transactions waited for a commit**, whose block holds 128. So 1,000 chain keys or releases took over 8 rounds, although an announcement
  expires after 3, and a handover then starts with the keys that have arrived. A backlog now gets blocks of its own. Larger blocks would have delayed commits.
- **Each new client made every client rewrite its directory** of 15 MB, and a first download was stored only at its end. The newest 256 admissions now have
  their own file, and a download is stored every 1.1 MB.

The first download still has 14 MB, or three hours of a client's traffic. Of an admission's 278 bytes a client uses 47, and the rest let it verify the organizer's
signature. If servers certified the short form instead, more than t of them could replace a contact's key and read its mail. The organizer could sign the
hashes of the pages, which would make it 2.4 MB, but its key is offline and it does not see the keys of clients that join later. That is not built.

## The run of 0.2.0

A build near 3ac0218 ran on 200 machines of 5 cores and 25 client machines, with 100 ms round trips, 1% loss and an MTU of 60,000. It was stopped after
about four minutes, before any server was killed, and has no checker verdict.

| | measured | target |
|---|---|---|
| Deadline to commit | 31, 37 and about 58 s | 40 s |
| Polls | **All failed** | |
| Bytes per server and round | About 190 to 215 MB. `qpost plan` predicts a mean of 184 MB, and the roofline is 146 MB. | 150 MB |
| CPU per server and round | 12 to 18 s | |
| Memory | About 750 MB | |

Two causes were found.

- The pacer exceeded the link's rate to send 77 MB of selectors in time, which caused losses. Since 90bfb88, it keeps to the rate for a backlog of up to half a round.
- Congested connections were taken for broken ones, moved to detours, and closed. Since 94cfa74, a socket is abandoned only after a stall of 15 s.

**The run was not repeated with these fixes**, so other causes may remain.

## Before the third run

A model did this work. The runs on separate machines are in [large-runs.md](large-runs.md).

### Making the size cheap

| cost | before | change | after |
|---|---|---|---|
| The lab's copies of the directory | 700 GB, calculated. Provisioning wrote one file, which each client then split into its own two. | Provisioning writes both files, and hard-links them. | 54 MB for 500 clients of 50,000 |
| The directory's index | Parsed several times per client and round, 800 KB each time | A cache, keyed by both files' checksums. The work on mail and the round loop have their own, so that mail changes no request's time. A process of the lab shares one. | Two reads of 8 bytes |
| A block that adds a client | A copy of 25 MB | Pages of 256 admissions, shared between versions. A persistent vector from a library would need a second one for the index. | One page, and 400 pointers |
| The cell identifiers on the ledger | 31 MB per version after 32 rounds, calculated | 4 instead of 16 bytes each, beside their rounds | 11 MB, calculated. The hashed state has 7.8 MB, and a snapshot 21.7 MB. |
| Confirmations in mailbox replies | From every key holder, up to 135 bytes per client: 6.8 MB per server and round, and 0.7 MB with 5,000 clients. Runs of under 32 rounds and `qpost plan` missed most of it. | The gateway takes them from its ledger. Hashes with a few full senders would have needed requests and a timeout. | None |

One machine's share of 1,000 servers and 50,000 clients is provisioned in 10 s on 4 cores, with 0.25 days of rows. With 20 servers, a client takes 7 ms per round
and about 0.7 MB, and has 20 descriptors.

Link keys were left as they are. They take 46 ms per client and epoch, under 1 ms per round, and a server spreads its 2.3 s over a round. Only
a simultaneous start concentrates them, so the lab's clients now come online over a whole round.

Keeping the identifiers in one shared block per commit would avoid their copy. It was dropped on paper: a client that is offline keeps old ones, so nearly every
old block would change in each round.

### Why polls failed

The run of 0.2.0 left no trace of its polls, so these are causes that were reproduced at smaller sizes, and not a proof of that run's.

1. **New rows waited behind the selectors.** They had the lowest priority, although replies and the next commit wait for them. A receiver requested more every 2 s,
   also from holders whose shares were still queued, and repair fetched the same rows after 15 s. On 100 processes paced at 50 Mbit/s, with 2,400 of 12,000 clients
   online on a saturated machine, rows took 68 and then 89 MB per round instead of 12.6, and the third round never committed. Rows now have the polls' priority, and a holder
   sends them once per connection and round. A first guard, which looked at the mesh's queue, failed its test: the copies were in the sockets' buffers.
2. **A late commit cost all polls of its round (H260).** Key holders then send two versions of the mailboxes, each with two sets of sums. A gateway accepted only four kinds of reply
   from each, and dropped the fifth, which was the polls. Small tests have one client per gateway, and so one set of sums.

These are single simulations of 30 servers and 300 clients, with 100 ms, 1% loss and 119 messages. The drain had only 2 rounds. Other changes lie between the rows.

| build | 4 Mbit/s: commit, messages read | 3 Mbit/s: commit, messages read | repair at 3 Mbit/s | rounds with two mailbox replies |
|---|---|---|---|---|
| Before | 35 s, 112 | 58 to 114 s, 69 | 0.52 MB | |
| Rows first | 35 s, 113 | 54 to 111 s, 88 | 0.19 MB | 0, 50 and 10 of 300 fetches answered |
| Also H260, graded shares and whole rows | 35 s, 113 | 52 to 63 s, 94 | None | 85 and 150 of 150. A third had no answer yet when the run ended. |

At 4 Mbit/s a round's bytes take 32 s, as in the large network, and rounds hold. At 3 Mbit/s the busiest server's link is full.

```sh
qpost-lab workload --servers 30 --clients 300 --rounds 8 --seed 1 --absent-fraction 0 --output W
qpost-lab simulate --seeds 0 --workload W --round-seconds 60 --round-trip-millis 100 --link-mbit-per-second 3 --loss-percent 1 \
    --max-drain-rounds 2 --output-directory D   # D/0/rounds.txt
```

A simulation of 60 servers and 1,500 clients was stopped after 12 minutes and 11 GB. Paced processes reproduce a full link faster.

### The first download

A new client followed no epoch until its download of 14 MB had ended. In a network with a revocation it also sent no mail.

| option | verdict |
|---|---|
| Looking up a name, or its hash's prefix | It reveals the recipient. |
| Private retrieval by XOR from 14 random servers | About 58 KB per lookup, but t servers can contain the sample, and a single one can spoil the answer. |
| The directory as pages of the dropbox | Private against t servers, and the only way to reach any name at once. It needs a further kind of page in every window. Not built. |
| Newest pages first | The organizer signs identifiers, and not the order of joins, so a replacement could still come later. |
| **Pages in ledger order, used as they arrive** | Chosen. A sample of key holders names the clients that later pages may retire. A name is usable after half of the download on average, and the founders' at once. |

In the test, with one page per round, the client's message is read, and it reads one, before the tenth of 15 pages.

### 100 servers with 12,000 clients on one machine

**The run did not pass the checker.** It used a release build of d3376aaf on loopback, with 90 s rounds, pacing at 50 Mbit/s, 28,800 prefilled rows and no warm-up.
Builds and tests shared the 32 cores, at a load of 110 to 390, and of 450 to 770 from the end of round 5 on.

| round | commit after the deadline | fetches answered | MB per server, median | CPU s per server, median | memory per server |
|---|---|---|---|---|---|
| 0 | 49 s | 11,985 of 11,985 | 156 | 5.8 | 290 MB |
| 1 | 52 s | 12,000 of 12,000 | 208 | 5.7 | 329 MB |
| 2 | 24 s | 6,010, every second client | 175 | 6.7 | 334 MB |
| 3 | 19 s | 6,000, every second client | 157 | 9.0 | 331 MB |
| 4 | 35 s | None. Servers sent their answers after 63 s. | 98 | 3.5 | 332 MB |
| 5 and 6 | None | None | 90 and 115 | 6.1 and 4.6 | 336 and 389 MB |

Rounds 0 to 4 each took one attempt with all 100 servers. All 1,227 messages were saved, and 948 were read. The run was stopped in round 9, because the disk was nearly full:
one server's `submissions.redb` had 137 MB. The checker reported the 279 unread messages, and 575 cases of missing traffic, some of them from late starts in round 0.

During the stall, the machine's TCP sockets grew from 450,000 to 1,100,000. Clients that get no answer probably connect to further committees, and their handshakes add to the overload.
That was not traced, and **recovery from this state was not observed.**

Runs of this size and of 1,000 servers with 2,000 clients on a few virtual machines were invalid: 36 servers saturated the tunnel of their machine. The former preceded the fix of H260.
It showed that a link slower than its configured rate still multiplies the rows, from 12 to 46 MB, since a receiver requests them from further holders.

## The two runs on one machine

A model did this work, and that of the next section. Both runs used a release build of e3cc622f on loopback, with 32 cores and 125 GB. **Both pass the checker**,
and every round took one attempt with all servers. Their rounds are longer than 60 s, because one machine computes for all hosts.

| | 1,000 servers, 2,000 clients | 100 servers, 12,000 clients |
|---|---|---|
| Rounds | 210 s | 90 s, paced at 50 Mbit/s, with 28,800 prefilled rows |
| Messages read | 139 of 139 | 1,227 of 1,227 |
| Deadline to commit, on the median server | 25 to 31 s | 19 to 26 s |
| Deadline to answered polls | 39 to 47 s | 41 to 44 s, and up to 72 s while every client polls |
| Bytes per server and round | 7 to 13 MB | 125 MB, and 149 to 217 MB with a preparation or while every client polls |
| CPU per server and round | 1.5 to 2.6 s | 5 to 11 s |
| Memory per server | 81 MB | 303 MB |
| Sockets of the machine | 1,070,000 | 443,000 |

With 1,000 servers, a client took 34 ms in a round with a poll, 80% of it to build the fetch. It generated the same pads for both gateways, and now does so once.
The clients of one lab process now share the checked signatures and the curve tables of public keys, since each would repeat the same work at a change of epoch.
That took 70 to 95 ms per client, against 15 ms in other rounds, with 500 servers. A real client still pays it.

## Work that grew during a stall

| growth | cause | change | test |
|---|---|---|---|
| Sockets | A client without answers kept up to four committees open. Each query also returned the epoch with its certificate, 121 KB with 1,000 servers. | It closes former committees, and names the epoch that it has. | With 40 silent servers: at most 18 sockets, and 1,399 bytes per round |
| Rows | A receiver took a full link for failed holders, and asked further ones. | If more first senders are late than can be Byzantine, it waits while their shares keep arriving. The wait is bounded. | 6,297,960 bytes, both on fast links and at an undeclared 1 Mbit/s |
| Connections between servers | Keep-alives waited behind the data, so idle timeouts closed busy connections, and each failed a shuffle. | The timeout is four times as long under overload. A dead peer then stays connected that long, too. | See below |
| Scans | A scan continued after its clients had stopped waiting, and delayed later polls. | It stops then. | See below |

The last two were simulated together with 10 servers, 12 clients and an undeclared 1.2 Mbit/s, for 60 rounds and three seeds. Closed connections fell from 43 to 143
to none, commits rose from 6 to 8 to 11 or 12, and the longest gap fell from 30 to 10 rounds. Each retry still takes the whole backlog.

- Stopping the scans alone made things worse: one test had no commit in 70 rounds. That exposed the idle timeouts.
- Longer timeouts after two failed attempts had no effect.
- A backoff for the rotation of committees was dropped on paper, since handshakes are under 1% of the work.

`submissions.redb` was not changed or measured again. By calculation its 137 MB are near its bound: three pending rounds of 1,800 clients, who send the largest shares,
of 20 KB, because they take missing answers for a slow link. [memory-limits.md](memory-limits.md#one-budget-per-peer) covers flooding servers.
