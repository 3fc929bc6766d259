# L14: delivered mail expired while its recipient was online

**Found by** the project's own model of the schedule, and shown on processes by a model that tested release 0.2.0. It is partly fixed.

**Cause.** Windows may not depend on mail, so all clients pay for every pass over old rows. Each row got about 20 and the samples,
while the fullest column of a burst of 511 needs about 55, and that of 5,000 about 450.

**Attempts.** More sweeps cover all rows. The figures are expired cells from `polling::tests`, with 8 seeds and 1.

| full sweeps | mean use of the long budget | of 511, with 20% of replies dropped | of 5,000 |
|---|---|---|---|
| 1 in 11, as before | 24% | 25 to 52 | 751 |
| 1 in 3 | 38% | 0 to 2 | 620 |
| 1 in 2 | 47% | 0 | 542 |
| **6 in 11** | 50% | 0, with 20 seeds | 520 |
| All | 76% | 0 | 291 |

A period of 2 would never read the odd parts of a dropbox that exceeds one window. Sweeping more only after lost replies was
rejected on paper, because an overload would then enlarge itself.

**Test.** `standard_profile_reads_a_burst_of_511_although_a_fifth_of_the_replies_are_dropped`.

**Cost.** With over 200,000 rows, the mean use of the budget of long fetches doubles, and its test's limit rose from 25% to 50%. The
peak stays at 77%. Servers read their whole dropbox in 6 passes of 11 instead of 1. The overload of a mass return lasts 44 hours
instead of 40. None of this was measured on real servers.

**Open.** Even the whole budget does not read 5,000 cells, so `standard_profile_reads_a_burst_of_5000` is expected to fail. The long
profile and further mailboxes do. Mail beyond 6 cells per round for a whole retention period cannot be read at a fixed rate. The
recipient counts it as expired, and its sender resends it twice, and again after each cell from the recipient. The sender is not told
of the expiry itself, since the recipient does not know who sent an unread cell.
