# L607: a short lifetime erased a rejected text

**Found** by a model that tested the fix of [L600](L600-timer-of-a-held-text.md). A removed writer's text was `delivered`, and disappeared before the writer had read its removal. Nobody had it, and nobody was told.

**Cause.** A writer can learn of its exclusion at any later time, but a timer starts at the delivery and runs while the client is stopped.

**Fix.** The writer fetches the cells of a text again once it knows that the members have certainly rejected it, and holds that text. The search for own cells covers deleted texts.

| rejected | reason |
|---|---|
| A notice of loss alone | The text is still lost. |
| Starting the timer at the next epoch | Every delivered text of a member would stay for days. |
| A copy under an escrow key of each round, which the owner released from the exclusion on | It was the fix until [S830](S830-copies-of-disappeared-texts.md). It also worked after the expiry of the cell, but a backup, a recorded snapshot or the owner's device opened the copies. |
| One key for each writer | It was built first. A reviewing model found that a seized device got it by leaving, and then opened all of its texts that had disappeared. Backups had the copies, leaving did not erase all of them, and a text that the members had accepted could return. |

**Tests.** `rejected_text_is_held_although_its_lifetime_ends_before_its_writer_reads_its_removal` failed before, and no longer accepts a notice.
`deleted_text_is_certainly_rejected_only_if_its_lines_have_not_expired`, `accepted_text_that_has_disappeared_does_not_return_at_the_removal_of_its_writer`. The finder left no script.

**Review.** Another model checked the escrow keys. It found that a text which the members had read before a restart could return, so a resent one is now uncertain
(`deleted_text_that_was_resent_after_a_restart_is_not_certainly_rejected`), and that the documents omitted what else opens a copy.

**Not covered.** The writer gets the notice of loss instead of the text if its cells have expired, or it cannot tell whether the members have the text.
No text returns after the writer has left the group or deleted its conversation.
