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
