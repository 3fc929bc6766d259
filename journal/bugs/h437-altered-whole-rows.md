# H437: 37 of 450 servers could stop a client's reading for 32 rounds

**Found by** a model, by calculation. A simulation with 13 colluders among 75 servers showed it: nobody read until a canary.

**Cause.** Whole rows have a reply quorum of 414, so 37 of 450 repliers can move a reply to another codeword without a wrong share. The client must not
react to a body that fails to decrypt, so only its canary in every 16th fetch noticed that.

**Fix.** Each mailbox asks for half rows in every third pass, at a phase that follows from its identifier. No 100 of those repliers can alter half rows.
Reading thus continues at a third of the rate until a canary ends whole rows, also if only one pair of columns is altered. The width follows from the
round and the identifier alone. A request for a long fetch announces the cost at the next pass's width.

| rejected | reason |
|---|---|
| A canary in a random third of the fetches | It has no bound, delays 5% of the cells, and adds 3 KB per client and round. |
| A canary in every third fetch | The servers then know which fetches to alter, and its repetition is one of those. |
| Half rows for everybody in every third round | The same mean, and the peak of half rows. Admissions would be twice the budget in that round. |
| No whole rows | Three times the bytes of this fix |

**Tests.** `colluders_that_alter_whole_rows_without_a_wrong_share_delay_mail_by_at_most_two_passes`,
`every_third_pass_of_each_mailbox_and_a_third_of_the_polls_of_each_round_have_half_rows`, `repetition_of_lost_half_rows_has_half_rows` and
`request_announces_the_cost_of_the_next_long_fetch_at_either_width`. They replace a test of the canaries alone, which was expected to fail.

**Cost.** Networks below 74 servers have none. No real network of that size has run with it.

| | before | after |
|---|---|---|
| `qpost plan`, MB per mean server and round: 500 servers and 5,000 clients | 22.7 | 23.1 |
| 1,000 servers and 50,000 clients | 151 | 164 |
| `qpost-lab model-reading --seed 1`, median rounds for 30 cells as 2,200 clients return after 3 days | 64 | 76 |
| The same with 50,000 clients | 168 | 206 |
| Expired cells of one burst of 50,000 (L14; an earlier run had 6) | 0 | 3 |

**Changed tests.** The record of widths in `whole_rows.rs` omits the scheduled half rows, so its healthy network has exactly two rounds with whole rows instead of
at least three. The limit on the cost of one sweep in `mass_return.rs` now applies per batch, so a sweep in a pass with half rows may cost 46 million
multiplications instead of 23. That limit shows that only sweeps remain, by the size of their windows, which is unchanged. The limit on the servers' total work is unchanged too.
