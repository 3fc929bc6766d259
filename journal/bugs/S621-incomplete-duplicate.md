# A deletion leaves the parts of an incomplete released duplicate

**Found** by the message model, whose check was then exempted. A model that reviewed the exemption listed it as a bug.

**How it shows.** A restored sender releases a text of several cells that its original has sent, after a later message. The recipient has only
some parts of the second copy when it deletes the first. Those stay on its device until the copy is complete, or for up to two retention periods.

**Cause.** The copy has a new identifier, and only the complete message states the original one.

**Fix.** Each part of a released message states its original identifier, and is 8 bytes shorter for that. The earlier argument, that a full cell has
only 1 spare byte, took the length of a chunk for fixed. A recipient stores no chunk of a message whose original it has shown, and showing one removes
the chunks of its duplicates. A duplicate still takes its turn and gets its receipt. The model's exemption is removed.

**Elsewhere.** Groups use the same rule. A ratchet snapshot kept the key of a part of a deleted text's duplicate until that was complete. It no longer does.

**Tests.** `deletion_erases_the_parts_of_an_incomplete_released_duplicate`, `no_part_of_a_released_duplicate_is_stored_once_its_original_is_shown`,
`no_snapshot_decrypts_a_part_of_the_released_duplicate_of_a_deleted_text`.

**Cost.** 8 bytes per part of a released message.

**Review.** Another model found that the change of the protocol keeps the invariants, and that the changed checks are as strict or stricter.
