# A deletion leaves the parts of an incomplete released duplicate

**Found** by the message model, whose check was then exempted. A model that reviewed the exemption listed it as a bug.

**How it shows.** A restored sender releases a text of several cells that its original has sent, after a later message. The recipient has only
some parts of the second copy when it deletes the first. Those stay on its device until the copy is complete, or for up to two retention periods.

**Cause.** The copy has a new identifier, and only the complete message states the original one.

**Open.** `deletion_erases_the_parts_of_an_incomplete_released_duplicate` is expected to fail. A full cell has 1 spare byte, so a part cannot state
the identifier. Discarding all incomplete messages at a deletion would lose others. A sealing that reveals nothing until it is complete would
fix it, and was not built.
