# Tests of mail that were changed after 0.4.0

A model that had not written these changes compared each with 0.4.0.

| check | verdict | what it catches |
|---|---|---|
| Model: held texts skipped the checks of order and of the missing count | Too wide, and restored. Each identifier of a text now has a rank in the send order. Only a text that is held now, or was fetched under an earlier identifier, is treated like a cancelled one. | PLANT1 |
| Model: `DeletedTextIsErased` excused the parts of any text with two identifiers | It hid [S621](S621-incomplete-duplicate.md), which now has a failing test. Only the parts under the later identifier are excused. | PLANT2 |
| Model: `PromptRequest` excuses a cell that the earlier ratchet decrypts | Correct. The invariant concerns a ratchet that lacks the key. | The removal of `RequestSessionDespiteSecret` |
| Model: a file may be `expired` after any deletion | Too wide. It must have been incomplete then. The old check required `read` for such a file, which was W458. | PLANT3 |
| Model: `KeepUndecryptableCell` had a written scenario instead of a seed | The seed is restored, and the scenario stays. | The removal of that rule |
| Model and helpers: each deletion called `erase_exposing_secret` | It hid the automatic erasure, and is removed. A test whose subject needs an erased secret now says so. The model requires a due erasure at the first reading without a pending row. | The removal of `EraseSecretAtDeletion` or `EraseSecretAtResend` |
| `resend_of_a_deleted_message_erases_the_backup_secret` waits for a reading | The old check required the loss of waiting mail (L452). The new one checks the states before and after that reading. | The removal of `EraseSecretAtResend` |
| `cancelled_resend_leaves_no_gap…` blocks before it cancels | The old check cancelled a saved message (W507). It now asserts that refusal, and a second test cancels an unsaved resend without a block. | PLANT4 |
| `failed_backups_displace_no_confirmed_key` | Stricter. The old one required an unconfirmed key to displace a confirmed one (L452). | The removal of `KeepConfirmedKey` |
| `file_transfers.rs`: `resending` and `expired` instead of `queued` and `read` | As strict. Each compares one exact state, and the old ones were W458. | |
| `client_adopts_only_a_shorter_lifetime_without_a_message` | The old check required S457. It remains for the two longer settings. | |
| `one_floor_cell_replaces…` expects 1 undelivered item instead of 0 | As strict. It is the group's creation, which the original has too, and a pending floor cell would make it 2. | |
