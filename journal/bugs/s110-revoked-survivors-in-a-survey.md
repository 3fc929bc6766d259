# S110: revoked survivors of a restart counted toward a survey's majority

**Found by** a model that read the code. A simulated network confirmed it: three revoked servers alone determined the surveyed state.

**Cause.** The request listed all survivors of earlier restarts as servers to ask, so that a state without a certificate has only known members. A majority
of over t reports needs no proof, and revoked servers are not among the t that may deviate.

**Fix.** The request lists revoked servers separately. Their reports count toward no majority. The survey asks one only if the latest state has it as a
member, because the plan must know whether the ledger still has a quorum.

**Tests.** `survey_takes_no_state_from_revoked_survivors` failed before. `coalition_that_answers_alone_must_prove_its_state` covers the majority, and was not
run without the fix.

**Cost.** The request has one more endpoint per revoked server. One that is still a member gets the permit, like any member.
