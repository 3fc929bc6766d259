# T2: the test of corrupted steps accepted lost mail

**Found by** a model that read the tests. `corrupting_any_step_keeps_the_promises` accepted `NoLoss` and `Latency` violations with 4 of 20
Byzantine servers, although that is within the tolerance.

**Fix.** It requires that no promise is violated.
