# Tests of mail that were changed after 0.4.0

A model that had not written these changes compared each with 0.4.0.

| check | verdict | what it catches |
|---|---|---|
| Model: held texts skipped the checks of order and of the missing count | Too wide, and restored. Each identifier of a text now has a rank in the send order. Only a text that is held now, or was fetched under an earlier identifier, is treated like a cancelled one. | A hold that keeps the headers, in seeds 42 and 48 of the new scenarios with moves |
| Model: `DeletedTextIsErased` excused the parts of any text with two identifiers | It hid [S621](S621-incomplete-duplicate.md). Its fix has removed the exemption. | No seed in CI had an incomplete original. `released_message_erases_the_parts_of_its_incomplete_original` fails if its parts stay. |
| Model: `PromptRequest` excuses a cell that the earlier ratchet decrypts | Correct. The invariant concerns a ratchet that lacks the key. | The removal of `RequestSessionDespiteSecret` |
| Model: a file may be `expired` after any deletion | Too wide. It must have been incomplete then. The old check required `read` for such a file, which was W458. | A refusal of a complete file, in seed 18 |
| Model: `KeepUndecryptableCell` had a written scenario instead of a seed | The seed is restored, and the scenario stays. | The removal of that rule |
| Model and helpers: each deletion called `erase_exposing_secret` | It hid the automatic erasure, and is removed. A test whose subject needs an erased secret now says so. The model requires a due erasure at the first reading without a pending row. | The removal of `EraseSecretAtDeletion` or `EraseSecretAtResend` |
| `resend_of_a_deleted_message_erases_the_backup_secret` waits for a reading | The old check required the loss of waiting mail (L452). The new one checks the states before and after that reading. | The removal of `EraseSecretAtResend` |
| `cancelled_resend_leaves_no_gap…` blocks before it cancels | The old check cancelled a saved message (W507). It now asserts that refusal, and a second test cancels an unsaved resend without a block. | A successor that keeps the cancelled predecessor, in both tests |
| `failed_backups_displace_no_confirmed_key` | Stricter. The old one required an unconfirmed key to displace a confirmed one (L452). | The removal of `KeepConfirmedKey` |
| `file_transfers.rs`: `resending` and `expired` instead of `queued` and `read` | As strict. Each compares one exact state, and the old ones were W458. | |
| `client_adopts_only_a_shorter_lifetime_without_a_message` | The old check required S457. It remains for the two longer settings. | |
| `one_floor_cell_replaces…` expects 1 undelivered item instead of 0 | As strict. It is the group's creation, which the original has too, and a pending floor cell would make it 2. | |

## Errors of the model that new seeds showed

Another model reviewed each correction.

| seed | now accepted |
|---|---|
| 210268 | A release seals a text again, so parts from before and after it do not complete it. |
| 211597 | A probe's backup inherited a restored secret, which is no planted key. |
| 340697 | After a deletion, a successor waits with its old header until the new one arrives. |
| 340729 | A move causes a resend. |
| 800371 | A deletion gives an unsaved successor a new header, which takes one further copy. |
| 800394 | The two probes that force a session request wait for the 16 rounds between two requests, if the check before them has caused one. |
| 803344, 804201 | A text waits behind the released duplicate of a shown one, while that waits for its own predecessor. |
| 231014, 331417 | A moved client's cell from before a hold or a release can arrive out of order, without a gap. That was a bug, [W720](W720-release-before-an-overtaking-text.md), and is no longer accepted. |

A later review called the rows of 800371, 800394 and 803344 too wide, and two assertions too weak.

| check | verdict |
|---|---|
| The count of a deleted text's copies restarted at a new header. | Narrowed to one copy. The old header names a deleted text, so no recipient can show that copy, and a saved text must arrive. Only an unsaved successor may get a new header. |
| All five probes started later. | Three are at their old round again. The helper of the other two panics unless a request leaves at once, which the interval forbids. An invariant bounds that interval for both clients in every run, as another model's review required. |
| `is_waiting_duplicate` | Kept, since it excuses no wait by itself. The check skips the duplicate, and still requires an earlier, unshown text that the sender is sending, for which the send order requires the wait. It found [T738](T738-withheld-after-three-moves.md), which was fixed in the client. |
| `setting_notices.rs` accepted any error of a cancellation. | It requires `LifetimeInEffect` with that identifier, and checks the outbox. |

## Limits that were written after 0.4.0

| limit | verdict |
|---|---|
| A restored sender's submitted message is lost if it expires unread. | Release 0.4.0 said that it cannot be resent. Its only copies were on the lost device and in the expired cell. The recipient counts that cell. |
| The next message shows no missing count for it. | In 0.4.0 the count was "exact unless the sender was restored". The restored sender's state equals that of one that never wrote the message. |
| A restored client writes to a contact that was blocked after its backup. | Release 0.4.0 documented a session request to each accepted contact. The client's inputs equal those of one without the block, which must send that request, and receipts. It sends no text without a release. |
| A file's recipient sees its sender's busy rounds. | Release 0.4.0 said that outgoing cells delay the chunks of a file, and that texts overtake files. With one cell per round, the chunks then have gaps. The first invariant excepts a colluding contact. |

## Commit 14d701f8

It had no second review. Its transfer lists and aborts fill ordinary cells, and change no request, so the invariants hold. A list names a held file that
may never have left, which tells only its recipient the time of its writing.
