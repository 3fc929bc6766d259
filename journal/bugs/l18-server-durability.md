# L18: a server's data was reported as durable, but was not

**Found by** models that read the code against the behavior of Linux. None of this was seen on a real disk. `MemoryDisk` now models a failed
writeback, and each test below failed without its fix.

| fault | cause | fix | test |
|---|---|---|---|
| A power loss garbles a page, and with it older rows. It can hit the same rows on all servers. | Slots share pages. | Before a write, the held rows of its first and last page are fsynced to `adjacent-rows`. Start-up restores them. | `rows_survive_a_power_loss_that_garbles_the_pages_of_an_adjacent_write` |
| After a failed fsync, recovery builds on data that only the page cache has. | Linux marks such pages clean. | The ledger's logs and `submissions.redb` are written again in place when they are opened. | `records_of_a_failed_writeback_are_durable_once_the_log_is_open`, `shares_of_a_failed_writeback_are_durable_once_the_store_is_open` |
| A zeroed or truncated `wal` passes for a torn tail, so the server can vote twice. | Only a later intact record proved damage. | `wal-length` is fsynced after each batch, before a vote leaves. | `zeroed_or_truncated_end_of_an_fsynced_batch_is_detected` |

**A regression, found by a model that tested the fix.** Batches shared pages too. When a power loss garbled the page of an unsynced append on 4
of 10 servers, `wal-length` revealed the lost votes, all 4 abstained, and the height was never decided. Each fsynced record of `wal` and of the
blocks is now padded to the end of its page. The test is `garbled_pages_of_unsynced_appends_are_not_damage`. A power loss during the rewrite at
a start can still damage that server's file, which it then detects.

**A second regression.** The rewrite filled the holes of `submissions.redb`, so a server that restarted on a full disk never got far enough to
delete its expired rows. A page of zeros that finds no space is now skipped (`sparse_file_is_rewritten_on_a_full_disk`).

**Rejected.** Aligning slots to pages would multiply the dropbox by 5 at k = 72, where a slot has about 760 bytes. Abstaining after every
torn tail would stop the ledger for good once a power loss tears the logs of a third of the servers.

**Cost.** One more fsync for each batch of `wal`, and for each write to the dropbox. That write also copies the adjacent rows: one row of
54 KB at k = 1, and under 5 KB at k = 72. A start rewrites the kept blocks and the saved shares. A record of the ledger has up to 4 KB of padding.

`damaged_file_is_replaced_from_peers` now expects five files instead of four, and damages the new one too.
