# L826: four seeds of the groups' model fail

**Open. Found** by about 7,000 of the seeds from 370000 on, on commit 0743e86d. `GROUP_MODEL_SEEDS=375487..375488` prints a run.

A model derived the causes from the printed runs and the code. A debugger showed that the first three seeds below reach the named branches,
but no values. The shortest sequences are derived and have not been run, no fix has been built, and nobody has reviewed the verdicts.
Client 0 is the owner, and `eN` is epoch N. Each run restores the owner at least twice, but each cause needs only one restore.

| seed | violated | verdict |
|---|---|---|
| 375487 | `Secrecy` | Product: a blocked writer that the owner knows only from its reply gets no notice of its removal. |
| 376253 | `NoLoss` | Model: it misses an exclusion that a later addition follows. |
| 374115 | `NoFalseRemoval`, `NoLoss` | Model: it takes a change to read-only for a new addition. |
| 376488 | `NoLoss` | Product: the notice of loss at a confirmation precedes the lost text. |

## 375487: a removed member has the key of a later text

1. The owner is backed up (round 21), and adds writer 4 in e40, which also lists 3.
2. It is restored (65) and does not recover e40. It reads the `Joined` reply of 4, and queues the notice of its removal.
3. The user blocks 3, which has also left, and confirms a list without 3 and 4 (75). No member remains that could return the list of e40.
4. The user blocks 4 before its notice leaves (81).
5. The owner reports the removal of 3 as complete. 4 writes text 18 (103) under e40, whose key 3 has.

**Cause.** `handle_reply` creates the `Delivery` for an unlisted sender, but no entry in `exclusions`. So `is_removed_writer` is false, the block
suspends the delivery, and `is_urgent` ignores a suspended one. `inform_former_members` creates that entry, but only from a list.
4 also takes its texts for delivered until a later restore undoes the block (notice in round 120). This is not L531: no removal is undone.

**Proposed fix.** After a restore or a confirmation, treat an unlisted sender of a reply as a writer, since its role is unknown: create its entry
in `exclusions`. A blocked read-only client then gets one notice too. A client that the owner has never added must not end a block that way, so the
reply needs a proof of its membership, such as the tag of its newest list. That fix does not reach an omitted writer of which the owner reads
neither a reply nor a list. Such a writer keeps its key until that epoch ends.

## 376253: a member rejects a text for a removal that the restored owner lacks

1. The owner removes writer 2 (151) and adds it again (153). Of the other members, only 4 gets the snapshot of e153, which has that exclusion.
2. The owner is restored (156) and does not recover e153.
3. 2 writes text 44 under e134 (162). 4 rejects it in `open_cell`, and the others show it.
4. The user confirms (167). 4 gives the notice of loss (177).

**Cause.** docs/protocol/groups.md states this notice, and `check_inbox` accepts it for a text in `rejected_indices` after a restore of the owner.
But `read_mailbox` fills that set only for writers that the newest epoch lacks, and e153 lists 2 again. `read_cells` puts the text into
`excluded_indices`, which counts only after a rollback. The text is still lost to 4, while its writer shows it as delivered.

**Proposed fix.** Fill `rejected_indices` as its comment says: from the start of any known epoch that follows the cell's own and excludes its writer.
The notice stays required. This makes the model accept more, so it needs a review.

## 374115: a late list repeats a removal

1. The owner is backed up (1), and the user blocks 1 (3). 2 reads the list of e3, which lacks 1.
2. The owner is restored (45) after its snapshot has expired. The user blocks 2 and confirms a list with 1 (81), which undoes the removal, as in L531.
3. A later restore ends the block of 2. The user adds 2 again (155), and makes 1, which has joined, read-only (157).
4. The reply of 2 (167) returns the list of e3. `handle_late_list` removes 1 in e168, so 1 lacks text 26.

**Cause.** The rules repeat a removal that a list shows, unless the user has invited that member since. Making a joined writer read-only is
no invitation (`request_changes`). The model's `add_member` nevertheless takes 1 out of `removed_ids`, and so forgets the cause of the removal.

**Proposed fix.** In `add_member`, keep the client in `removed_ids` if the request only makes a listed writer that has joined read-only.
This makes the model accept more, so it needs a review.

## 376488: the notice of loss precedes the lost text

1. The owner starts e152, and is restored (156) after writer 4 has got that key, and before member 1 has. It does not recover e152.
2. The user confirms (163). The snapshot of e164 leaves for 1 in round 166, and for 4 in round 170.
3. 1 gives its only notice of loss in round 167.
4. 4 queues text 39 in round 168 and sends it under e152. It is shown as delivered. 1 never gets that key, or a further notice.

**Cause.** `handle_reading` reports `missing_epoch` once no cell of the owner is unread. Only the owner also waits until the writers are informed
(`is_removal_pending`). The other writers use the unknown key until their own snapshots arrive, which an offline owner can delay until that epoch ends.

**Proposed fix.** Keep the first notice, and give another when a member gets the first epoch after `confirmed_epoch`. By then each writer has replied,
unless the user has skipped it.

## Test

`unexamined_seeds_violate_no_invariant` is expected to fail. Seed 371797 sends no text, which also fails the model. It has not been examined.
