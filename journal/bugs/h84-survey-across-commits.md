# H84: a survey could not be signed while rounds committed

**Found by** a model, on real processes, in an outage that still commits rounds. One known server was silent, and one member was not in the request.

**Cause.** That member was asked 20 s after the others. Its later stage won, so the holdings and keys of all others counted as unknown.

**Fix.** While members report different stages, the survey asks those that have answered again, at most twice.

**Test.** `survey_with_a_silent_server_and_an_unconfirmed_member_has_one_stage_while_rounds_commit`.
