# L144: returning servers kept rows that 0.2.0 had discarded, if another restart followed

**Found by** a model, on real processes. Release 0.2.0 restarted from lagging servers, and this release restarted again. After the other servers had returned,
delivered mail could not be read.

**Cause.** A returning server compared its stage only with the latest restart's generation, and that restart's record covers only later rows.

**Fix.** It also compares it with the latest restart before the activation, and then removes the rows after the last common checkpoint.

**Test.** `returning_servers_replace_the_rows_that_a_released_restart_discarded_although_another_has_followed` failed before.

**Limit.** The ledger knows only the latest restart of 0.2.0. By the code, the rows that an earlier one discarded stay if the latest has a higher stage.
