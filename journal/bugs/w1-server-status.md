# W1: a server "is helping" while it serves no client

**Found by** models, on real processes. `server status` reported no problem while the epoch had no certificate, while the server
answered no polls after a wrong clock, and before its repair. The manual paces replacements by that answer.

**Cause.** It looked only at commits.

**Fix.** Each of the three is a blocking finding. Missing rows count once they have been missing for two rounds, or since the start, because the
status at each commit lacks that commit's rows.

**Test.** `server_does_not_help_while_it_refuses_clients_or_answers_no_polls`.

**Cost.** A new server of the reference network helps only after its repair, about an hour, and not after two rounds.

## Attempts counted as answers

A model that slowed all servers' dropbox reads saw a message unread for 23 rounds, while about half of the samples said "helping", and two
thirds "delivering mail". Any attempt counted as an answer.

A server now records a round only once it has sent a share of a reply while clients still wait for it. A round in which it holds no fetch
counts too, so the status shows no client's activity. The status and the monitor both use that record.

`status_counts_rounds_whose_replies_are_too_late_but_not_rounds_without_clients` delays every scan by two rounds.
`server_does_not_help_while_its_poll_attempts_answer_nobody` covers the finding. A server does not learn whether a gateway could decode its share.
