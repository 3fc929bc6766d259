# H502: the survey ignored the rendezvous names once a stall had outlasted the certificate

**Found by** a model that tested a turnover of all servers on processes.

**Cause.** A name led only to a signer of an unexpired statement, and a stalled ledger issues none.

**Fix.** If a name has no current signer, the survey accepts a former one. It already asks the former servers of its request, and verifies the states itself.

**Test.** `survey_finds_a_network_whose_stall_has_outlasted_its_certificate` failed before.

**Cost.** Whoever controls a name and a former server's unerased chain key gets the survey's permit, with which it can read the servers' reports for a week.
