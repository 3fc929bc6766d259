# S1000: a leader could shuffle an old round without the online clients

**Found** by a model that reviewed the deferral of rounds, from the code. No release had the fault.

**Cause.** A server excused a client's deferred submissions if the manifest named any earlier one of that client. A submission counts as invented only if over 3t servers lack it,
which may never hold in an outage. A Byzantine leader could thus name one real submission, invent one for every other client, and defer all real ones.

**Fix.** Only a submission that this server holds, or that over t servers report, covers its client. Either shows that an honest server holds it. With 2t, bad clients and equivocating
servers could get an honest manifest refused.

The first fix judged a report by the covered submissions alone. If an epoch had only deferred ones, the empty report of a restarted server then counted, and with t liars excused them all.

**Tests.** `client_with_only_deferred_and_invented_inputs_counts_as_omitted` and `byzantine_servers_and_restarted_servers_excuse_no_deferred_input`.
