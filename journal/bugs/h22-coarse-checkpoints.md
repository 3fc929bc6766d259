# A long retention refused mail within the budget

**Found by.** A model that tested the released programs as separate processes.

**How it showed.** With a retention of 365 days and a budget of 8, mail was refused although rows were older than 7 days.

**Cause.** Rows expire at checkpoints, which were 1/120 of the retention apart: 3 days.

**Fix.** Checkpoints are at most 6 hours apart.

**Tests.** `budget_of_8_days_refuses_no_submission_under_a_retention_of_a_year`.

**Cost.** The state has four checkpoints per retained day.
