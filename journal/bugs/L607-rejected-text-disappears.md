# L607: a short lifetime erased a rejected text

**Found** by a model that tested the fix of [L600](L600-timer-of-a-held-text.md). A removed writer's text was `delivered`, and disappeared before the writer had read its removal. Nobody had it, and nobody was told.

**Cause.** A writer can learn of its exclusion at any later time, but a timer starts at the delivery and runs while the client is stopped.

**Fix.** Each snapshot gives its recipient a public key that the owner derives. At the end of a lifetime, the writer seals the text to that key in place of its sealed form. Only a snapshot
with an exclusion has the seed. The writer then returns the rejected texts to its outbox, holds them, and erases the seed. The search for own cells now covers deleted texts, so that no accepted one returns.

| rejected | reason |
|---|---|
| A notice of loss alone | The text is still lost. |
| Starting the timer at the next epoch | Every delivered text of a member would stay for days. |
| Fetching the own cell again | It fails once the cell has expired. |

**Tests.** `rejected_text_is_held_although_its_lifetime_ends_before_its_writer_reads_its_removal` failed before, and no longer accepts a notice. `accepted_text_that_has_disappeared_does_not_return_at_the_removal_of_its_writer`,
`rejected_text_that_has_disappeared_does_not_return_after_the_deletion_of_its_conversation`. The finder left no script.

**Cost.** A snapshot has 34 further bytes. A device that gets the seed decrypts its own texts that have disappeared, until their cells have expired and it knows a later epoch. Its epoch keys already decrypt
those cells. A writer that was excluded once gets the seed with each later snapshot, and erases it at its next reading.

**Not covered.** A member that has had no snapshot since release 0.4.0 has no key, and gives the notice of loss instead. Leaving the group or deleting its conversation erases the copies.
