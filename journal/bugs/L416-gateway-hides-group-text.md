# L416: one gateway could hide a group text without a notice

**Found** by a model that read the code. The reading model reproduced it with 84 writers and a retention of 400 rounds. It was not shown on processes,
because it needs over 1,300 clients and a gateway that alters replies.

**Cause.** A column has 9 polls for each block of 18 lines, and a page needs two. With more pages, second readings were left out, and a line that expired after one
reading counted as read.

**Fix.** A line that expires without two equal readings gives the notice of loss. [Routine sweeps](l14-bursts-expire.md#routine-sweeps) give an online member
long pages, each of which confirms 28 short readings, so the text is found instead. A second reading that nears its expiry displaces a flood in every second pass. Without that, the case of
L409 gave a needless notice (`flood_causes_no_notice_of_loss_with_a_retention_of_40_rounds`).

**Tests.** `line_that_expires_without_a_second_reading_is_reported_as_a_loss` failed without the first rule, and
`text_whose_only_reading_was_altered_is_found_through_the_long_pages_of_routine_sweeps` without a budget for sweeps.

**Cost.** A member whose polls suffice for one reading but not for two now gets the notice although no gateway has cheated. Long windows have
the long pages of 500 more lines.

**A lead.** `altered_and_lost_replies_hide_no_text_online_or_after_an_absence` failed in one seed with an intermediate version, and passed once another
correction had shifted its random faults. A found cell was still unread after 300 rounds, probably because its few scans were altered. Over 150
seeds of its second half, that happens in 9 before the changes for L409 and this bug, and in 14 after them. That difference is within the noise, but is not explained.
