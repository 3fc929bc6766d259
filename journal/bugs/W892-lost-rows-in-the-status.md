# W892: with a lost row, every server said that it was not helping

**Found by** a model that tested the operator's tools, as a lead. Another model confirmed it.

**Cause.** The status took any missing row for an incomplete repair, although polls [read lost rows as empty](L680-rows-before-a-lost-row.md).

**Fix.** The status has `lost_row_count`. Those rows give a note, and only the others a problem.

**Tests.** `lost_rows_are_no_incomplete_repair`, and the count in `mail_before_a_row_that_no_server_has_is_read`.

**Not changed.** Joins that would raise t wait while a row is lost. Its absent holders may return, and a higher t could leave them too few ([L4](l4-joins-make-mail-unreadable.md)). A restart voids the row.
