# H871: one slow server delayed a client's next epoch

**Found** as a lead by a model that tested on processes, with rounds of 2 s and 2 of 10 servers on 100 kbit/s. A restarted client had no cell saved for 7 rounds, twice, and lost no mail.
That model's directed script did not reproduce it. Another model reproduced the suspected cause on virtual time.

**Cause.** If no server had the next epoch yet, the query waited for every candidate, for up to 60 s each, before the client asked again. Servers meanwhile refused its old epoch.

**Fix.** Once the query has contacted all candidates, and more have responded than are outstanding, it waits for the rest only until the downlink has been idle for half a round. A client without an epoch still waits for all.
The other queries were not changed.

**Test.** `slow_server_does_not_delay_the_next_query_for_an_epoch`. The run on processes was not repeated.

**Review.** Another model found no leak or loss. The first version counted failed candidates against the responses, so the bug remained beside crashed servers.
`slow_server_does_not_delay_the_next_query_for_an_epoch_beside_unreachable_ones` covers that, and was not run without the correction.

**Cost.** If two candidates respond without the epoch, the only one that has it is not heard in that query if it needs over half a round. Any download above 1,000 bytes per second still extends the wait,
up to 30 times, so a server that trickles a long response can hold a query for 15 rounds. Before, it could for 30 minutes.
