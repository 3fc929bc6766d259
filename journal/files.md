# Files

A model designed and built this, and another model reviewed the design.

## The problem

No photo could be sent. As Base64 text, 300 KB took 99 cells, and every later text to that recipient waited behind them. A client
sends one cell a minute and is often online for ten, so a transfer must resume, yield to texts, and never repeat what has arrived.

## How chunks travel

| option | for | against |
|---|---|---|
| One long sealed message without a header | Reuses the parts of texts | Texts are resent whole: one lost row costs 146 rounds. The floor, the idle messages and the cancellation would each need a case for it. A deletion encrypts every stored chunk of the conversation again. |
| One message per chunk, in a second conversation with each peer | Receipts per chunk for free | 140 bytes of header and sealing in each cell, and 146 receipts per file. Every table is keyed by peer. |
| **Items of their own, under one key per file** | The rules of texts are untouched. A deletion erases 32 bytes. | A second, smaller state machine |

The first two were rejected on paper, and not built.

## What is resent

Resending a whole file at each timeout, as for texts, would send up to 7 copies to a recipient that has read it and has not accepted
its sender. A query of 12 bytes does the same job, at the price of one more exchange after a real loss.

The first draft queued all chunks again at a session request. The review found that a recipient could then keep its sender
transmitting at will, and watch the gaps for its texts to others. A request now causes a query, at most three times per file, and a
report counts once.

The first draft also resent for ever to a recipient that was restored from before a confirmed caption: its chunks expired, the next
report lacked them, and they were sent again. A report now says whether the caption is shown, and such a file expires.

## Who gets a file

The first plan gave files only to contacts that have answered. A reporter's first photo to a desk would then wait, without a reason
that she can influence. The limit of 1 MiB without a receipt already bounds what an absent recipient must fetch, and the quota of
senders that are not accepted bounds its disk.

## The size of a photo

120 KiB are 35 chunks. With the wait for the next round, the caption, the commit and the fetch, that leaves hardly a round of the 40 for a
text, a receipt or a failed cell. 100,000 bytes leave about ten: in one simulation each with 10 and 40 servers and 3 clients, such a file
was queued in round 0 and complete at its recipient in round 30. One of 512 KiB took 148 rounds with 10 servers.
[Another file](device-lock.md#the-speed-of-files-and-erasure) has the times of the commands.

## A false alarm of the lab

`check_traffic` reports a missing round if a workload restores a client at offset 0 of the next round, because the stopped client has
not reported that round yet. The file test restores at offset 0.6.

## The rules in detail

This describes commit e3cc622f.

### Items

A payload can end with file *items*, in the space that no text needs.

| item | from | meaning |
|---|---|---|
| chunk | sender | One piece, in any order |
| query | sender | Asks for a receipt or a report |
| abort | sender | The user has cancelled the file |
| receipt | recipient | The file is complete or deleted, and needs no further chunk |
| report | recipient | The chunks that it has after reading all rows up to the query, and whether it has shown the caption |

Receipts and reports go only to accepted contacts, with a text or in the contact's [slot](../docs/protocol/end-to-end.md#what-a-cell-carries).

### The sender

1. **Texts go first.** A cell is given to a file only if no text to anybody is queued. Recipients take turns, and the files to one
   recipient leave oldest first.
2. **At most 1 MiB** to one recipient has no receipt. Further files stay `queued`, and the status says why.
3. **The state** of a message is that of its caption or of its chunks, whichever has come less far. No other message waits for it.
4. **A failed cell or a restart that loses rows** causes a resend of exactly those chunks.
5. **A query** follows a restart that loses rows, a restore of the sender, the recipient's first answer, up to three session requests,
   and each [timeout](../docs/protocol/messages.md#the-sender) without a receipt. Only the report of the latest query counts, and only once. The sender
   then resends the delivered chunks that the recipient lacks, and skips the queued ones that it has.
6. **Cancel** stops an unsaved file, also if its caption is saved. The recipient shows it as cancelled, and drops its chunks.
7. **Delete** cancels a file that was never saved. A saved one is still resent, without its key, for as long as a deleted text.
8. A file becomes `expired` if its recipient is restored from before a caption that it had confirmed, and cannot read that again.
9. **A restore** queues all chunks of each unsaved file again, because the original may have cancelled it. A file that the backup lacks
   [is no longer shown as arriving](bugs/w270-file-of-a-restored-sender.md).

### The recipient

It verifies a complete file before it confirms it. One that does not match its manifest is shown as damaged, and is not resent.
Decompression stops at the stated length. The client never decodes a received file in any other way.

| incomplete files | limit | beyond it |
|---|---|---|
| Of one sender | 512 files, 4 MiB | The chunks of the file that has waited longest are dropped. |
| Of all senders that are not accepted | 59 MB | Their new chunks are dropped. |
| Without a caption | 3 retention periods | The chunks are dropped. |

The next report lacks every dropped chunk, so the sender repeats it.

A name is reduced to one path component of at most 120 bytes. Characters that are invisible, or special in a path or a shell, become
`_`. It starts with neither `.` nor `-`, and names no Windows device.
