# S403, S404: a restored owner

**Found** by models that tested release 0.4.0, and by seed 1021 of the groups' model.

| symptom | cause | fix |
|---|---|---|
| With two mailboxes it never applied a change. | The other mailbox is always one commit behind, and counted as an unread own cell. | Only rows before the first reading, and known cells, count. |
| It was "safe to go offline" with a removal. | The count of pending snapshots was 0 for a restored owner. | The count has no such case. |
| It undid a removal, and handed out the keys since then. | `group confirm` worked before it had read its snapshots, and a member got every key from its first epoch on. | The confirmation waits. Each epoch stores its members, and only those get its key. A late snapshot's removal is repeated. |
| It removed members that had been invited again. | It read their old replies "left" again. | The queued removal has the reply's epoch, and ends no later membership. |

The extended model found three more:

- The owner's snapshot to itself could fail while those to the members were delivered, so a restored owner continued without that epoch. A key is now used only
  once that snapshot is saved.
- Texts that waited for a confirmation went to a member whom it had brought back. Every client now holds them.
- A writer could use a key that the confirming owner lacked. All members now get the notice of loss.

**What remains.** If the own snapshots have expired, `group confirm` continues with the list that the user has checked, which can have a removed member. That
member reads only the texts from the confirmation on. A restore also loses a repeated invitation whose reply has not arrived, and a further restore after a
confirmation can apply an old reply "left" to the confirmed list (seeds 2562 and 2812). Both remove a member, which is told.
If a restart loses the own snapshot and the owner is restored before it resends that, writers can use a key that it lacks until its next epoch (seed 25408).

**Tests.** `restored_owner_with_two_mailboxes_applies_a_removal_and_reports_it_as_pending`,
`restored_owner_that_reads_a_removal_after_its_confirmation_repeats_it_and_withholds_the_key`, and the model without
`BindDepartureToEpoch`, `SaveOwnSnapshotFirst` or `HoldAfterConfirmation`.

**Cost.** A change takes a round longer for an owner with several mailboxes, or after a failed cell.
