# A server's CPU time and memory

Written by a model. Another model reviewed the changes to the protocol.

## Problem

With 500 servers and 5,000 clients, a server used 5.1 s of CPU per round and 182 MB. With 200 servers and 2,000 clients, 8a69c788 peaked at 89.4 MB,
of which 24 MB were its executable. The thread of the sockets took 46% of the CPU time, and a message cost several times its system calls.

## Method

The 32-core machine had a load of 100 to 300, and no cycle counters. So the variants ran side by side, each on 23 to 43 of the 200 servers of one network with
2,000 clients, 0.2 days of rows and pacing at 20 Mbit/s. Two groups with the same build differed by 0.4%. Each figure is from one run.
The builds had `opt-level = 2`, which makes root finding and probably the other kernels half as fast, so the percentages understate the gains of a release build.
`perf` gave the profiles, and `heaptrack` the heap at its peak. **Nothing here was measured with 500 servers or on separate machines.**

## Wakeups

The frames of a step arrive one by one, and each woke the socket thread with cold caches. The thread now sleeps for the rest of an interval before it polls.

| interval, with rounds of 30 s | CPU s in 90 s | of the socket thread | its wakeups |
|---|---|---|---|
| None | 5.11 | 2.37 | 11,200 |
| 6 ms | 4.84 | 2.16 | 8,200 |
| 12 ms | 4.72 | 1.97 | 5,200 |
| 25 ms | 4.35 | 1.73 | 3,200 |

The interval is 0.1 ms per member, and at most 25 ms and a quarter of a tick. Longer ones would make idle sockets look queued, and cause pulls.

| price of 25 ms | without | with |
|---|---|---|
| Deadline to commit, 30 processes paced at 4 Mbit/s, mean of 8 rounds, run concurrently | 8.8 s | 9.5 s |
| The same in a simulation of 40 servers, with 25 ms added to every hop | 10.6 s | 11.9 s |
| The pacer's burst, which an uplink's queue must hold (calculated) | 10 ms | 35 ms, or 79 KB at 20 Mbit/s |

Neither loopback nor the simulator drops packets at a full queue, so the effect of the burst is unmeasured.

A second step has four parts, which were not measured apart:

- A frame polled all seven futures of its connection, three times. Each direction now has its own task.
- A record is parsed on the stack, and a frame that fills one is not copied.
- A pipeline slept for up to 20 ms between batches, and so woke three times for each. The socket thread now wakes it once, after its batch.
- After an isolated event, the socket thread does not sleep.

| rounds of 60 s | CPU s per round | with 20% down | peak MB, median and highest | with 20% down |
|---|---|---|---|---|
| The first three changes under [Memory](#memory), no interval | 1.31 | 1.74 | 61.8, 65.7 | 66.2, 72.7 |
| With an interval of 20 ms | 1.20 | 1.56 | 61.7, 65.4 | 66.2, 71.7 |
| With the second step, and the other two changes under Memory | 1.14 | 1.51 | 59.6, 63.9 | 63.5, 66.7 |

## Pulls

In a simulation of 100 servers at 1% loss, with links as busy as the reference's, 18,162 of 18,446 pulled copies followed their originals. TCP repairs one loss
after about 350 ms, and a pull needs an age of 250 ms and four hops.

| first pull of a wait | pulls in 6 rounds | deadline to commit, mean and worst |
|---|---|---|
| After 1 tick | 9,922 | 13.3, 14.8 s |
| After 3 ticks | 6,529 | 13.3, 15.3 s |

A third of the 9,922 were for `ready`, whose first pull then moved to the second tick. With both changes, 40 servers and 30 broken connections, the 15 commits after the
break took 13.2 s on average instead of 13.1, and at worst 14.1 instead of 14.3. The gain is under one frame per peer and round, and its CPU time was not measured.

## Memory

Together, the first three changes lowered the highest peak from 89.4 to 68 MB, in separate runs with rounds of 30 s. The second was sampled four rounds earlier.

| heap at its peak, 100 servers and 1,500 clients, 20% killed | before, MB | after | change |
|---|---|---|---|
| Records kept for pulls | 7.3 | 1.7 | Each record acknowledges the received ones, for 2 bytes. |
| Clients' response channels | 7.7 | 0.6 | Responses are boxed. |
| The submissions' database cache | 4.1 | Under 0.6 | It has 256 KiB. |
| Tasks, mostly of clients' connections | 4.9 | 2.9 | The state of a request is boxed. |
| Total | 55.7 | 36.4 | |

Dealings are computed for 48 receivers at a time. That lowers the dealer's peak from twice its messages to about 1.6 times, by calculation. The heap's peak then moves to the
receiver, which holds its dealings twice while it assembles them: 6.3 MB of the 36.4. A matrix that is allocated before they arrive would coincide with the dealer's peak.

An acknowledged record keeps its time and index, and a small one its bytes. Otherwise a late pull would look like a stalled socket, and the overload detector would lack its redundant copies.

The largest remaining items are the executable (24 MB), free space in the heap (11 MB), and replicas of uploads (6 MB). When rounds were late, reply shares reached 10.8 MB.

## Queue budgets

Each of three pipelines had two queues of 1 GiB, and held reports and manifests besides. A sender now has one budget per pipeline, which a payload uses until its last slice is dropped.

| 100 flooding members of 500, calculated for frame limits of 1.2 MB | before | now |
|---|---|---|
| The three pipelines | 3.2 GB | 1.1 GB |
| With the other [buffers](memory-limits.md#the-total) | 5.2 GB | 3.1 GB |

One budget for all pipelines was built first. It allowed 0.4 GB, but a stalled preparation could then have made the shuffle drop honest messages. No network was run at the largest frame sizes.
The total is still too much for a small server. The limits follow the worst attempt, whose frames are a hundred times the usual ones, so the next gain is a limit from the manifest.

## What failed or was left

| idea | result |
|---|---|
| `MALLOC_MMAP_THRESHOLD_` of 128 or 256 KiB | The peak fell by 0 or 2.6 MB, for 1% or 2% more CPU. |
| A thread cache of 64 chunks; no fast bins | 4 MB more; no repeatable difference |
| One codegen unit, and `opt-level = "s"` for 13 cold crates | The executable fell from 38 to 26 MB, and the peak by 4 MB, but CPU rose by 6%. The likely cause is that the last crate's level also applies to LTO. One codegen unit alone is untested. |
| `MADV_DONTNEED` on the executable | Not built. The kernel maps 64 KiB around each used page, so 70% is resident. The pages would stay in the page cache, and only the figure would fall. |
| Faster root finding | It had 4.7% of the profile, but takes 210 µs instead of 438 in a release build. |
| Fewer packets | Unchanged at 69 per peer and round, for about 36 records. The rest are mostly TCP's acknowledgements, which rarely travel with data, since both ends of a step send at different times. |

Of those 36 records, 10 are degree checks, 3.7 belong to consensus, 3.2 are replies, 2.2 are `ready` and 0.6 are keep-alives. Only the protocol can remove many.
