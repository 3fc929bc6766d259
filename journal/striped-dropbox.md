# Storing and repairing striped rows

## Problem

Publishing every cell in rows of 12 changed the sizes at 500 servers. A row's share fell from 36 KB to 748 bytes, a round adds 417 rows
instead of one, and 7 days are 4.2 million rows. Slots padded to 4 KiB would have been 82% padding, and the fingerprints of one row would have
exceeded the row.

## Units

| option | verdict |
|---|---|
| A checksum per block of rows | A round's rows end inside a block, so each commit would rewrite a checksum that covers stored rows. |
| **A checksum per row, without padding** | 1% overhead, and writes stay append-only. |
| Repair in chunks of a fixed row count | A share would differ 72-fold between k = 1 and k = 72. |
| **Repair in chunks of k rows** | 54 KB in every code, so all limits and timeouts hold at every size. |

`store_benchmark` in a release build, on a 32-core AMD EPYC virtual machine at load 76, from the page cache: 500,400 rows are read and verified in 84 to
98 ms, against 34 to 41 ms for the bare reads. Writing one round takes 10 to 26 ms.

Simulated newcomers, in multiples of their data, before the decoding limit below:

| servers, chunks | newcomer receives | network, first newcomer | network, second |
|---|---|---|---|
| 60, 2,000 | 1.08 to 1.12 | 6.7 | 1.08 |
| 500, 100 | 1.06 | 73 | 11.9 |

The cause of the 11.9 was the first batch. It started once k + t of the 500 connections were open, so its chunks went to later decoders with cold
caches, at k times the data each. Postponing the chunks whose first decoder is not connected yet took the second newcomer from 10.4 (with the decoding
limit) to 1.8, in the same 0.4 rounds. The rest equals the decoding of one chunk of the 100, and a newcomer becomes the first decoder of 1 / n of them.

## What failed

- **A rate that empties the backlog in 55 rounds** missed the hour, because a newcomer also decodes its own chunks. It is now 45.
- **Decoding without a limit.** On 500 real servers with 4.2 million prefilled rows, one to five newcomers made every server upload 3 to 9 MB a round,
  while rounds were already late. Prefilled rows are in no cache, and 70 MB a round times k / n is 10 MB. A decoder now has a budget of 2.2 MB a round, and refuses
  beyond it. Queueing instead would cause timeouts, which send the same chunk to a second decoder. Old rows also yield to an uncommitted round,
  and light servers are asked last. The price is a slow first newcomer.
- **Discarding lost rows as a prefix at a restart.** Rows now follow the commit, so the newest rows can be the only lost ones, and the plan would have discarded
  the whole dropbox. They are now replaced with zeros. Shortening the dropbox would reuse row numbers that some servers and clients have seen.

## Retention

The budget counts only the target code. Counting both would expire up to two thirds of the mail whenever k changes. The reported retention is the budget divided by
the mean rate, since the age of the oldest row says nothing until the dropbox is full.
