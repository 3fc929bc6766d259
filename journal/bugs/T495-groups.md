# T495: the groups' checks that had become looser

A model that had not written those changes compared each check with that of release 0.4.0. Another model reviewed the result.

## The model

The old checks of order, gaps and loss are back unchanged for each pair of undisrupted clients, in `check_undisrupted_inbox`. They accept no notice. The old model checked no other pair,
except for duplicates and the texts of a removed writer.

| change | verdict |
|---|---|
| `NoLoss` excused revoked readers | So did the old model, which dropped them from every text's readers. They cannot fetch. |
| It excused reported losses | The promise allows that. Any expiry excused all earlier texts, and now only those in the expired lines and cells. It still fails without `ReportLoss`. |
| The modelled client gives the notice of an expiry itself | The real one is in the scan of `qpost-client`. `absence_beyond_the_retention_is_reported_as_a_loss` tests that. |
| `Order` allowed a late text after a gap | Restored for undisrupted pairs. |
| `NoFalseGap` had more causes | Restored for those pairs, with held texts as the only new cause. One other cause hid [W602](W602-gap-after-a-return.md), and is gone. |
| `Progress` exempted held texts | Holding is ordered. A departure, a confirmation or a closing anywhere in the run excused it, and now only between the text's epoch and its hold. |
| `Secrecy` exempted S530 | Removed with its [fix](S530-absent-through-a-revocation.md). A confirmation no longer excuses a removal that the writer has read. |
| `RepeatAtEpochChange` was gone | It resent a text under a newcomer's key, which the audiences forbid. `LimitAudience` replaces it. |
| `LowerExclusionRow` violated another invariant | It has a seed for each of the two. |
| Pinned seeds named other runs | Each old scenario has a directed test: `client_that_reads_its_removal_before_its_invitation_writes_nothing` (167), `second_removal_is_pending_until_the_first_removed_writer_is_told` (1080), `removal_is_pending_again_after_a_restart_has_lost_it_and_a_later_addition` (1345), `rejected_text_in_a_reused_row_is_held_after_its_writer_is_added_again` (1588). |
| Seed 32523 accepted any violation | It passes. |

New seeds also showed errors of the model's expectations. Each correction accepts one further case:

| seed | accepted |
|---|---|
| 50507 | A restored owner removes the members that report its original's closing. |
| 70195, 108351 | A restored owner's closing or confirmation omits a client that it does not know. |
| 51186 | A closing holds the texts if the queued removals leave no member. |
| 62118, 101603, 109185 | A hold is caused by an epoch whose number is ahead of the round, or by the end of the epoch before an addition. |
| 73348 | A text that a backup had queued before the first epoch is held, as the real client holds all unsaved ones. |
| 74448 | A member's newest snapshot still waits in its mailbox, which the model reads at random. |
| 105090 | A restored owner's list is not final while its original's snapshots are uncommitted. |
| 106009 | A member that was added again, and has not replied in time, is removed by a reported list. |

Of the seeds 200000 to 210099, which had not run before those corrections, five fail, and two send no text. Seed 203743 shows [W606](W606-restored-writer-lacks-an-exclusion.md). The
other four were further errors of the expectations, which now accept them: a backup's unsent text is held (200059, 205332), a twice restored owner reports a text that it
has rejected (206726), and a member that is restored from before its return leaves again (207317).

The last two corrections were wider than their reasons, and have since changed with these:

| change | reason |
|---|---|
| The exemption for a restored owner's rejected texts is gone. | It hid [W700](W700-refused-key-hides-an-exclusion.md). |
| A backup that has left is a cause for a removal only if a restored owner lists that very membership. | An unrestored owner must keep a member that it has added again. |
| The modelled client applies a reinstatement to its first snapshot. | The store does that too (seed 302183). |
| The user confirms again when the owner asks, and a closing holds the owner's texts once the replies have timed out. | The owner no longer [continues by itself](L531-restored-owner-undoes-a-removal.md) (seed 307031). |
| From the expiry of a writer's unread text until a later one is shown, the modelled reader has the real timeout for a predecessor. | It had none, and so withheld a text for good (seed 316375). |
| The resend of a lost row that follows the reader's own removal is excused also if its writer is gone by the time it is read. | The exemption had that reason, but took a present writer as its sign (seed 342300). It still needs the notice of loss. |
| If no text has been sent by round 230, each client writes one. | Every seed must send a text. In seed 312621, the owner is absent or restored throughout. |
| `AllMembersReply` is new. | Nothing checked the wait for the replies. |

New seeds then showed [S701](S701-invitation-of-a-backup.md), [S703](S703-snapshot-of-a-backup.md), [L704](L704-closing-hides-the-writers.md), [L711](L711-masked-confirmation.md),
[L714](L714-omission-of-an-earlier-membership.md), [W715](W715-departure-before-an-exclusion.md), [L716](L716-late-notice-of-a-missed-key.md), [S717](S717-writer-that-a-backup-blocks.md), [W719](W719-needless-hold.md) and [L824](L824-rejection-after-a-confirmation.md).
Another model reviewed the first of these changes. It found the timeout, the seeds without a text, and one directed test too loose, and those are now as listed.

The model has no revoked owner, no client with several mailboxes, no release of a held text and no dismissal of a notice.

## Checks that were narrowed again

Reviewing models found these looser than their reasons. The seeds 371000 to 372999 passed the narrowed checks at their first run.

| check | now | why something remains |
|---|---|---|
| `unverified_texts` took the product's own timeout as the cause of a hold | The model's own record must also lack a member's reply, half a retention after the start of the wait. | No key fits while a member may know of a removal, and such a text is held. |
| `follows_own_removal`, and any rejection of a present writer after any restart | A restart must have lost a row of that very text, and the owner's list of the rejecting epoch must lack the reader. The second exemption is gone. | G2 keeps a resend from a removed reader, and G1 then requires the notice, which the model still does. |
| `is_lost` was a notice for every earlier text | It counts only for the rejected text, and violates `NoFalseGap` unless a confirmation follows the exclusion. | The real client gives that notice. |
| Any restore of the owner excused a rejection | Only a confirmation from that exclusion on does. | Nobody can tell the writer then. |
| The timeout after an expiry could release any text | A text that it releases with a gap must skip an expired one, or it violates `NoFalseGap`. | G1: expired texts are not resent. |
| `first_wait_epoch` joined any two epochs of a collection | The first must have ended, by the model's own rounds and rows. | A member that has replied has returned its lists. New replies for each epoch would stop a group whose members are never online in one period. |
| Event 28 was skipped while no text was sent | That was already undone. | |
| Held texts were compared only after a search | The helper fails if a text from after the round of its exclusion needs the search. `text_from_after_the_round_of_an_exclusion_is_held_without_a_search` has no search. | A text of that very round can precede the exclusion ([W712](W712-removal-in-the-round-of-a-text.md)). |
| The test of W305 gave the newcomer a synthetic omission | It reads the writer's cell in both cases again. | |

Two of the seeds 380000 to 384999 showed further errors of the expectations. Both concern a member that a restored owner removes, and tells.

| seed | accepted |
|---|---|
| 380729 | A restore of the owner loses a repeated invitation, as before, also if the member's own restore has erased its departure from that very membership. |
| 382978 | A member whose second addition no client has read is removed by its own list. [L531](L531-restored-owner-undoes-a-removal.md) shows that no owner can tell that run from one without the addition. |

A reviewing model found both wider than these reasons. They now need the repeated invitation, and a later membership from before the confirmation that no client has read.

The seeds 400000 to 409999 had one failure at their first run, on commit c06c6d87. In 404977, a restart lost a writer's snapshots of a member's removal and second addition. That member rejected the writer's next text, which had the key of its
first membership, and gave the notice of loss, as a newcomer does. The narrowed `follows_own_removal` had omitted that case. After a restart, it now also accepts a text that its writer queued after the reader's removal without knowing of that. It still needs the notice.

`add_member` reads the owner's queue to tell a change of role from an invitation, so the model cannot see a fault of that queue. Directed tests cover it. What only an earlier copy of the owner has read counts as unread, since its restore erases that.

| seeds | commit | result |
|---|---|---|
| 410000 to 419999 | b0d6332b | 414153 showed the owner's part of [L826](L826-failing-seeds.md). 411516 and 419831 sent no text. |
| 420000 to 429999 | 815a90c0 | 421553 sent no text. |
| 400000 to 409999, again | b5b00807 | All pass. |
| 430000 to 439999, at their first run | b5b00807 | All pass. |

A seed without a text fails the model's own assertion, and ended its batch of 50. The first two ranges are thus incomplete. So was a run of 400000 to 409999 on 815a90c0, in which the model itself panicked once.

On 815a90c0, removing each rule of the groups' design failed a seed: `LimitAudience` (0), `WithholdEarlierKeys` (12), `BindDepartureToEpoch` (16) with `ReopenRemovalAfterRollback` (930), and `ReportLoss` (67).

## Other tests

| change | verdict |
|---|---|
| A range replaced the exact number of a snapshot's epochs | It is exact again, for each number of writers. |
| The size of `into_bytes()` was not asserted | Restored. |
| No check that an unblocked client without a snapshot gets none | Restored. |
| The store's notice came at the 65th key instead of the 64th | Correct: only the 65th displaces one. The test checks both rounds. |
| The lab needs no reader for a held text | Holding is ordered. Any restore of the owner excused it, and now only one with a later list, or the writer's own. `hold_excuses_only_a_text_that_no_key_fits` plants four holds without a cause. |
| The lab accepted a client from after the owner's backup for the rest of the run | Only until a list has it again. `member_from_after_the_backup_of_a_restored_owner_reads_nothing_after_its_removal` plants a read. The old checker accepted every reader after a restore. |
| The browser test waited for the owner to read a departure | That hid [W571](W571-text-held-after-a-return.md), and is removed. |

A second review, by another model, found three of the remaining changes looser than before, and they stay for the reasons above: that resend, the timeout after an expiry, and the hold at a closing.
Each applies only to the texts with that cause, and the first two still need the notice of loss or a gap. It had a fourth undone, which skipped the closing while no text was sent.

A third review found that `AllMembersReply` accepts a reply to an earlier epoch of the same wait, as [S820](S820-expired-confirmation.md) requires. It joins two epochs only if the owner was collecting directly before the reading that started
the second. A new confirmation ends the collecting before that reading, and so needs new replies.

The seeds 360000 to 369999 passed at their first run, on commit 0842ce9f. Each of eight earlier ranges, some of them incomplete, had one to four failures, and so had the [next](L826-failing-seeds.md).
