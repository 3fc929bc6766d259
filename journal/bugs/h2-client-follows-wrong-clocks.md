# H2: a client followed wrong clocks, and later skipped their rounds

**Found by** a model that tested the servers' fix. With 6 of 10 clocks 20 rounds ahead, a client submitted for future rounds. It uses
no round twice, so it skipped them after the correction.

**Cause.** A bare majority of the committee set the client's clock, although it cannot save a submission.

**Fix.** A step forward of over a second needs as many servers as a saved submission: 70%. That also applies to the survey of key
holders. A step back still needs a majority, since a slow clock uses up no future round.

The first version still used only the first 70% of the answers to a request for the status, so one slow member among them kept a slow
client uncorrected. The lab's scenario `clock-steps` showed that. The client now waits while further answers can decide the step.

**Rejected.** Using the rounds again would build two sharings of one input, and the members that hold the first would refuse the second.

**Tests.** `online_client_skips_no_round_after_most_clocks_are_corrected` and
`only_as_many_members_as_save_a_submission_move_the_clock_far_forward`.

**Cost.** A client with a slow clock stays uncorrected while it reaches under 70% of every committee, and could then save nothing anyway.

**Limit.** Eleven members of its committee can still move a client's clock ahead, by up to an hour.
