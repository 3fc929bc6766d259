# L826: four seeds of the groups' model failed

**Found** by about 7,000 of the seeds from 370000 on, on commit 0743e86d. A model derived the causes from the printed runs, and another built the fixes.
Client 0 is the owner, and `eN` is epoch N.

## 375487: a removed member had the key of a later text

The owner was restored from before it added writer 4, and knew 4 only from a reply. The user confirmed a list without 3 and 4, and blocked 4 before the notice of its removal had left.
That block suspended the notice, so 4 went on under a key that 3 had.

**Cause.** Only a list shows that a client was a writer, and only the members of the confirmed list returned one.

**Fix.** Each reply has its sender's newest list, with the owner's tag. A restored owner keeps it until it has continued, and then applies it like a returned one.
A client that the owner has never added has no such list, and so ends no block. This also narrows [L531](L531-restored-owner-undoes-a-removal.md).

[S832](S832-unknown-writer.md) has the writers that this does not reach.

**Tests.** `blocked_writer_that_a_restored_owner_knows_only_from_its_reply_is_told`, and the seed. Both fail without `ApplyNewestList`.

**Cost.** None on the wire, since a reply takes a whole cell. If two lists do not fit, it has the earlier one.

## 376488: the notice of loss preceded the lost text

Writer 4 had the key of e152, which member 1 and the restored owner lacked. Member 1 read the confirmation, and gave its notice, three rounds before the snapshot of 4 left. 4 wrote in between.

**Cause.** A member reported the unknown key once, while other writers could still use it.

**Fix.** It repeats the notice at the first epoch after the confirmation, which follows the reply of each writer. Seed 414153 then showed that the owner needs that too: a restart had lost
a writer's snapshot after the owner's notice.

**Tests.** `notice_of_a_confirmation_is_repeated_once_all_writers_have_replied`, and the seed. Both fail without `RepeatLossAfterReplies`.

**Cost.** A user who dismisses the first notice within the wait sees a second.

## Two errors of the model

| seed | run | correction |
|---|---|---|
| 376253 | The original removed writer 2 and added it again, which only member 4 read. 4 rejected a text of 2 and gave the notice of loss. The restored owner lacks that exclusion, so nobody can tell 2. | G1 allows a loss with a notice. The model missed an exclusion that an addition follows. It now takes each real rejection, but excuses one only if a confirmation follows the exclusion, and the owner lacks that. Any restore of the owner sufficed before. |
| 374115 | A confirmation undid the removal of 1, the user made 1 read-only, and a late list repeated the removal. | The model took that change of role for a new addition. It now keeps the removal's cause, and so also goes on forbidding 1 the texts of each writer that has read it. |

Each seed has a test of its own. The fixes change the run of 374115, so its correction was also run on the old rules, where it passes. It then found [S837](S837-change-of-role-adds-a-member.md). Seed 371797 sent no text because its group had no possible writer from round 65 until its closing, which is no fault of the product.

**Review.** Another model found no leak or stop. It found [W833](W833-outdated-role.md), S832, a hold at a closing that the model excused too early, and the excuse of an exclusion that the owner knew. Those checks are corrected.
