# W706: many writers in one column exceed a short retention

**Narrowed. Found** by a model that tested on processes: with a capacity of 2,688, an online member of 8 writers lacked 2 of 14 texts and got a notice of loss. Its client also reported incomplete rounds, on 3 cores.

**Cause.** A column has 9 polls while a short page grows, and each page needs two readings. Writers move to the next column after 558 lines, which frees the polls for the earlier ones, but a short retention has ended by then. These are the results of the reading model with 10 servers:

| writers in different pages of one column | texts are lost, with a notice | only a notice | neither |
|---|---|---|---|
| 6 or 7 | | Retention of 100 and 200 rounds | From 600 |
| 8 | | 40 to 400 | From 600 |
| 12 | 100 and 200 | 600 to 1,000 | From 1,500 |

The default retention has 43,200 rounds. With 8 writers, the model loses no text even if 30% of the fetches fail, so the two texts of that run are not explained.

**Fix.** One long page has 558 lines of a writer, but only a window with a lagging row has long pages, and a short retention never reaches the routine sweep. If the table has more than three short pages in each column, a mailbox
now requests a routine sweep of one row once the oldest line has passed a quarter of the shortest retention. That depends only on the parameters and the table's size. Results of the same model:

| writers | texts are lost, with a notice | only a notice | neither, up to 3,000 |
|---|---|---|---|
| 4, 6 or 8 | | | From 40 |
| 12 | | 40 | From 100 |
| 25 | 40 | 100 | From 200 |
| 50 | 40 and 100 | 200 | From 400 |

**Open.** A column has a poll in every second round, and no page has two of these writers. One reading of each thus takes 2 rounds per writer, and two take 4. Each remaining failure has a retention of at most that.
Only more polls for everybody, or another layout of the stored table, would change it.

**Tests.** `member_that_has_read_8_writers_of_one_column_gets_no_notice_of_loss_with_a_retention_of_400_rounds` failed before. `member_reads_all_writers_of_one_column_without_a_notice_of_loss_if_the_retention_has_8_rounds_for_each` is new, and
`member_that_has_read_12_writers_of_one_column_gets_no_notice_of_loss_with_a_retention_of_40_rounds` is expected to fail. The finder left no script.

**Cost.** A network with over 1,008 mailboxes and a short retention now has routine sweeps, within their budget, as one with the default retention has. There they start after 2,520 lines at the latest. That was not measured on processes.

**Review.** Another model found no dependence on mail. The table needs room in the budget of long fetches, and at least one line in four rounds. The other tests of the reading model have the same rule.
