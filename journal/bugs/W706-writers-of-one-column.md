# W706: many writers in one column exceed a short retention

**Open. Found** by a model that tested on processes: with a capacity of 2,688, an online member of 8 writers lacked 2 of 14 texts and got a notice of loss. Its client also reported incomplete rounds, on 3 cores.

**Cause.** A column has 9 polls while a short page grows, and each page needs two readings. Writers move to the next column after 558 lines, which frees the polls for the earlier ones, but a short retention has ended by then. These are the results of the reading model with 10 servers:

| writers in different pages of one column | texts are lost, with a notice | only a notice | neither |
|---|---|---|---|
| 6 or 7 | | Retention of 100 and 200 rounds | From 600 |
| 8 | | 40 to 400 | From 600 |
| 12 | 100 and 200 | 600 to 1,000 | From 1,500 |

The default retention has 43,200 rounds. With 8 writers, the model loses no text even if 30% of the fetches fail, so the two texts of that run are not explained.

**Not tried.** Writers could move more often in a network with a short retention, which changes the layout of its table.

**Test.** `member_that_has_read_8_writers_of_one_column_gets_no_notice_of_loss_with_a_retention_of_400_rounds` is expected to fail.
