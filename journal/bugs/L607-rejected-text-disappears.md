# L607: a short lifetime erased a rejected text

**Found** by a model that tested the fix of [L600](L600-timer-of-a-held-text.md). A removed writer's text was `delivered`, and disappeared before the writer had read its removal. Nobody had it, and nobody was told.

**Cause.** A writer can learn of its exclusion at any later time, but a timer starts at the delivery and runs while the client is stopped.

**Fix.** Each round has an escrow key, from which only later ones derive. A writer gets one with its snapshot, and erases each as it reads. At the end of a lifetime, it seals the text to the public key of its latest round.
A snapshot with an exclusion that no reply has confirmed has the key of 8 rounds before that. The writer then returns the texts that were certainly rejected to its outbox, holds them, and erases the key.
The search for own cells now covers deleted texts.

| rejected | reason |
|---|---|
| A notice of loss alone | The text is still lost. |
| Starting the timer at the next epoch | Every delivered text of a member would stay for days. |
| Fetching the own cell again | It fails once the cell has expired. |
| One key for each writer | It was built first. A reviewing model found that a seized device got it by leaving, and then opened all of its texts that had disappeared. Backups had the copies, leaving did not erase all of them, and a text that the members had accepted could return. |

**Tests.** `rejected_text_is_held_although_its_lifetime_ends_before_its_writer_reads_its_removal` failed before, and no longer accepts a notice. `exclusion_opens_no_text_that_had_disappeared_before`,
`deleted_text_is_certainly_rejected_only_if_its_lines_have_not_expired`, `accepted_text_that_has_disappeared_does_not_return_at_the_removal_of_its_writer`,
`backup_has_no_copy_of_a_group_text_that_has_disappeared_and_a_departure_erases_it`. The finder left no script.

**Review.** Another model checked these keys, and advised keeping them. It found that a text which the members had read before a restart could return, so a resent one is now uncertain
(`deleted_text_that_was_resent_after_a_restart_is_not_certainly_rejected`), and that the documents omitted what else opens a copy.

**Cost.** A snapshot has 53 further bytes. Each disappearance rewrites the stored groups. An exclusion also opens the accepted texts that have disappeared since the writer was online in the 8 rounds before it.
A backup has the key of its own round, and so opens the later copies on a seized device. A restored owner can release the key of an exclusion again.

**Not covered.** The writer gets the notice of loss instead of the text if it has had no snapshot since release 0.4.0, is restored, or cannot tell whether the members have the text.
Leaving the group or deleting its conversation erases the copies.
