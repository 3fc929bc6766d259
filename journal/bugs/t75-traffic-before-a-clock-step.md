# T75: a client did not report the round before a step of its clock

**Found by** `simulate --scenario clock-steps --clients 6 --seeds 8`, which failed `uniform_traffic` without an entry for round 4.

**Cause.** The client had sent its cell and its polls. Its clock then stepped back by 2 days, and it discarded the counts of that round
instead of reporting them. The traffic was correct.

**Fix.** The counts of a round with requests are reported first. The checker is unchanged.

**Test.** `traffic_of_a_round_is_reported_although_the_clock_then_steps_back`.
