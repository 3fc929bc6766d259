# Replacing the allocator: no gain

A profile of 500 server processes on an overloaded machine put 16% of their samples in glibc's `malloc` and `free`, and
7.5% in `memmove`. Each round allocates a few buffers for each of about 40,000 messages.

mimalloc 3.7 as the global allocator was compared with glibc at 200 servers and 2,000 clients, on a quiet 32-core machine,
alternately, three runs of 3 rounds each.

| allocator | CPU seconds per server and round | peak RSS |
|---|---|---|
| glibc | 0.995, 0.856, 0.821 | 115 to 126 MB |
| mimalloc | 0.941, 0.849, 0.866 | 113 to 124 MB |

The difference is inside the spread, so the change was dropped. The likely reason is that the samples are cache misses
after a context switch, which any allocator pays. The cost to remove is the number of messages.

## Memory that grew with the dropbox

With 5.2 GB of rows, restarts and a repair, a server's peak RSS was over twice that with an empty dropbox. The workload is
that of [promise-check.md](promise-check.md#a-dropbox-of-5-gb-per-server), run with
`qpost-lab run --round-seconds 2 --prefill-days D` on release builds, on a 32-core machine with a load of 50 to 110.

| peak RSS of any server, MB | D = 0 | D = 49 |
|---|---|---|
| Before | 75.7 | 163.6 |
| The same binary with `MALLOC_MMAP_THRESHOLD_=131072` | 53.7 | 103.5 |
| The same binary with `MALLOC_ARENA_MAX=1` | 29.4 | 50.5 |
| One arena, repair batches of 2 instead of 8 MiB, and scans that end with their attempt | 32.0 | 35.6, 35.4 |

The first guess, the repair batch, was the smaller cause. glibc gives each thread of the blocking pool its own arena, and an
arena keeps the memory of the largest job that has run in it, such as a scan's 11 MB. Longer scans and repair keep more
threads busy at once. Server processes now limit glibc to one arena. The last two changes were not measured apart.

In the first of the last two runs, the overloaded machine failed to answer polls for about 70 rounds, and the wiped server
had repaired about three quarters of its rows at the end. The second had no aborted round, and repaired all. A development
build under a load of 160 left 67 messages unread.
