# Requests that wait for no mail

## Problem

A [review](invariant-review.md) found two ways in which mail changed a client's traffic.

- **O1.** One worker built the requests and processed the replies, so slow work on mail delayed a request.
- **O2.** A round's reservation was part of a commit of the mail database. On a full disk that commit failed, and the round was skipped.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A longer preparation time | Any bound on the work can be exceeded. |
| A second task that uses the same database | `redb` has one writer, so the reservation would wait for commits of mail. |
| Reserving a round at its start | A restart would cost the round. |
| Building dummy and real requests, and sending whichever is ready | It doubles the sharing, and two sharings of one round would exist. |
| **A builder with its own file, and a deadline for content** | It costs two small fsyncs per mailbox and round. |

## Design

The builder owns the reserved rounds, the window schedules and the changes of committee. It authenticates each mailbox reply, and
checks the shape of each poll reply, before it passes them to the worker. The worker has 0.06 rounds to choose the polls and the cell.
The round loop always waits that long, and the builder replaces what is missing with dummies. It shares nothing before the round's
reservation is durable.

A dummy's acknowledgements must not count for the mail that it replaced. Late mail is therefore requeued before any result of
its round is applied, and so is every unsaved fragment after a crash or a failed commit.

With the deadline alone, a device that is always slow would never send. For 16 rounds after a miss, the cell is thus requested at 0.25 of
the round, which gives the worker about 0.45 rounds on a fast link. Three misses in a row are reported to the user.

`requests.state` takes 16 KiB per mailbox, and is overwritten in place. That was not sufficient for O2: an epoch or a directory that could
not be stored was downloaded again and again. Those files now stay in memory until the disk has space.

## Tests

`session/tests/isolation.rs` compares the time, size and server of every frame with those of an idle client. Both comparisons failed
before their fix.

| test | cases |
|---|---|
| Slow work | Each write of a conversation's key takes 0.03, 0.2, 2.5 or 1,000 rounds, while the client sends, reads, or does both. |
| Full disk | 0, 8 or 150 KB are free, during a new epoch, an admission and a revocation. Every accepted message arrives afterwards. |

## What remains

- Both threads share the device. If a commit of mail delays the other file's fsyncs beyond 0.08 rounds (4.8 s), less the time of building,
  the request is late. The tests do not model that, and no device has been measured.
- A client that restarts while its disk is still full repeats the downloads that were only in memory.
- A copy-on-write file system, such as APFS, Btrfs or ZFS, may refuse an overwrite when it is full. The client then skips rounds.
- Dummy polls use up the schedule's passes. Cells that wait through a long stall are left to the later sweeps, samples and resends.

## The round loop's times

This describes commit e3cc622f.

### One round

| fraction of the round | step |
|---|---|
| 0 | Connect to the entry committee. Connections stay open across rounds. |
| 0.25 | The previous round's acknowledgements time out. An unsaved cell is queued again. Connect to the gateway of the fetch. Open the slot. |
| 0.40 | Move to the next committee if too many members are unreachable. Send each member `GetStatus` if this session has no status from the previous round. |
| 0.08 before sending | Reserve the round on disk, and offer the slot for the cell and the polls. For 16 rounds after it was late, the worker starts on the cell at 0.25. |
| 0.02 before sending | Close the slot, and build the requests. |
| 0.72 to 0.80, by client identifier, or from 0.40 on a slow link | Send the `Fetch` to its gateway, one member a `Relay`, and each member a `Submit` with the digest of its share. |
| 0.1 and 1.5 upload times after sending | Send its share to each member that has not answered, unless an upload takes 0.2 rounds or more. |

Each mailbox runs this loop. A committee's status counts once `reconstruct_count` members agree on it.
The clock follows a majority of the whole committee, up to an hour from the device's.
