# W602: a member that was added again reported the texts of the interval as missing

**Found** by a model that tested on real processes. The member learned how many texts it had not been sent, and withheld new ones for up to 46 rounds. Release 0.4.0
did not do that. The model's seeds 48190, 48460 and 52777 had the same cause.

**Cause.** The fix of W410 made such a member treat every predecessor as one that it can read, so that its two memberships stay in order.

**Fix.** Order and gap are now separate. A writer's first text to a membership has no gap. It waits only for that writer's unread rows before the member's removal.
The writer sends it once its earlier texts are delivered, so it waits for no resend.

**Elsewhere.** A text that replaced a cancelled one reported that one's gap again (seeds 45311, 45796). After a lower retention, a writer fell back to an earlier key
that outlasted the newer one, which showed texts out of order (seeds 70726, 72860). A closing owner held a text that a restart had lost, although its closing epoch had not started (W605, seed 50851).

**Tests.** `member_that_is_added_again_reports_no_text_of_the_interval_as_missing`, `closing_owner_resends_a_text_that_a_restart_has_lost`, and those seeds. The model no longer lets a text of
the interval count as missing.

**Cost.** A writer's first text after an addition can wait a round. A member that has really lost its first text from a writer, with all of that text's epoch, still counts the texts of the interval.
