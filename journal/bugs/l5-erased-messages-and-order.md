# L5: a deletion or cancellation discarded or reordered a saved message

**Found by** two models that tested release 0.2.0, with an outage of a few rounds.

**Cause.** The sender dropped an erased message from its chain at once, and the recipient assumed that its cells lay in earlier rows
than its successor's. A commit of several rounds is shuffled, and an earlier cell can be committed later.

**Fix.** An erased message that may still be committed stays in the chain, without its text.

- A saved one holds the floor until it is delivered, so a cell with a higher floor is in a later commit. If it is lost, a floor
  update tells the recipient.
- An unsaved one becomes a tombstone with the same identifier. The ordinary rules for order and repeats then apply.

That also fixed a lead: a deleted, saved message whose predecessor was unsaved stayed hidden for a retention period.

Two fixes were rejected on paper. Waiting for the rest of the commit misses a cell that is committed later, and is kept only for the
cells of 0.2.0. Dropping a message whose sequence number was skipped could drop a saved one from before a restore.

**Tests.** `deleted_saved_message_is_read_first_although_it_is_committed_last`, `cancelled_message_is_never_shown_after_its_successor`
and `deleted_saved_message_does_not_wait_for_its_unsaved_predecessor`.

**Cost.** A tombstone takes 35 bytes, and thus a cell of its own before a full fragment. The sender stays online until the outcome of
an erased message that has a successor.

**What failed.** A model that tested the first version found three flaws.

| flaw | fix | test |
|---|---|---|
| A partly sent message gave its number to its successor, which its fragment then hid after a gap. | It becomes a tombstone, and an incomplete message blocks no gap. | `fragment_of_a_cancelled_message_does_not_hide_its_successor_after_a_gap` |
| A floor update stated nothing while an earlier message held the floor. | The recipient marks the named message. | `floor_update_counts_although_an_earlier_message_has_no_receipt` |
| A floor discarded fragments, although an overdue cell or one from before a restore could complete them. | Only a timeout discards them. | `overdue_fragment_completes_a_message_that_was_reported_as_missing` |
