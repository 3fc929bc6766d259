# T873: two slow tests had become stale

**Found by** a model that ran the ignored tests. Both tests were wrong, and the product was not changed.

| test | cause | fix |
|---|---|---|
| `byzantine_fifth_fails_one_attempt_in_65_rounds` | Its servers must deny that they lag, and cleared the second last byte of `Ready`. That message has since gained fields, so they announced their lag, and the network rightly kept narrow lanes. | They now parse the message up to the flag. The expectation is unchanged. |
| `colluders_that_fail_every_attempt_with_whole_rows_cause_ever_fewer_retries_and_no_unanswered_round` | The second backoff ends in round 10, whose polls now have scheduled half rows. | It expects whole rows in rounds 2, 5, 11 and 20, which is as exact, and has the same backoffs. |

**Cost.** None.
