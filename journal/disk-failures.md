# Full and damaged disks

Any failed write ended the process, and a damaged database or snapshot prevented every later start.

| option | assessment |
|---|---|
| Handle the error at each write | Five stores would each need a degraded mode. After a failed fsync, memory and disk disagree, and `redb` refuses all further writes. |
| Exit, and let the service manager restart the server | Nobody is told why, and the manager may give up. |
| **Drop all tasks, keep the listener, and start them again** | Reuses crash recovery, which the simulation already tests. |

The price is that a server with a full disk answers no polls, although it could read. It also does not follow the ledger,
so retention frees nothing until the operator does.

An aborted task can leave a blocking write running. Each run of the tasks therefore gets its own reference-counted handle
of the disk, and the next run waits until that is released.

`redb` verifies checksums only in `check_integrity`, so the store runs it at each start. A full disk can make an intact
database fail to open. A file is therefore moved aside only after a 4 MiB probe write has succeeded.

## The storage budget

A wrong guess: that a full dropbox empties once submissions are refused. Padding publishes at least one row in every
round, even without a submission. A budget below one row per round of retention is therefore reached for good, until the
organizer shortens retention or raises the budget. The defaults at 500 servers need 1.6 GB of 32 GiB.
