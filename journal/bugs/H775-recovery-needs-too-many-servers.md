# H775: rounds stopped if 4 of 14 servers stopped as 3 others returned

**Found by** a model that tested changes of turn on processes.

**How it showed.** 10 members ran, but every attempt aborted with `step Recovery needs 11 servers`.

**Cause.** A commit of 11 had degree 5. Its 7 remaining holders were no dealer quorum, and the check of its tags multiplies two sharings of that degree. A commit of 12 had degree 6, and could not even deal its
tags. The lanes had been chosen only for groups of equal size. Release 0.4.0 has it too.

**Fix.** A result that a crash of 30% can leave without a dealer quorum has no more lanes than 70% of the servers can multiply.

**Tests.** `result_of_any_round_is_reshared_or_recovered_after_a_change_of_turn` covers 5 to 1,000 servers and every number of participants, with narrow lanes.
`mail_is_read_after_3_of_14_servers_return_as_4_others_stop` has running servers.

Two tests had pinned the lanes of 0.3.0 for any four fifths of the servers. They now expect those wherever they are recoverable, and always with all servers, and otherwise exactly the most that are.

**Cost.** At about 40% of the sizes, the stored results have slightly fewer lanes while a seventh to a fifth of the servers are absent. The lanes of 500 servers are unchanged.
