# The monitor said "delivering mail" while nobody could send or read

**Found.** Models that tested the programs saw it with an uncertified epoch, and with too few holders of the newest rows.

**Cause.** The verdict looked only at commits.

**Fix.** Reports also state whether the certified epoch is refused, whether recent rows are missing, and the age of the latest
round whose polls the server [answered in time](w1-server-status.md#attempts-counted-as-answers). Each gives a critical alert and the verdict "not delivering".

**Alternatives and limits.** Counting replies at gateways was rejected, because it would show clients' activity. Replies that
are sent in time but do not decode are therefore not detected.

**Tests.** `network_that_commits_but_serves_no_client_is_not_delivering_mail`,
`monitor_reports_an_outage_while_the_epoch_cannot_be_certified`.

**Cost.** Four more values per report.
