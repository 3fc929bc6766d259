# W162: the monitor reported delivery by servers that refuse every client

**Found by** a model that tested the fix of [L154](l154-revoked-majority-resumes-its-ledger.md) on processes, in 2 of 2 runs. The restarted servers were down, and the
members file preceded the restart.

**Cause.** That fix made servers with a superseded ledger refuse clients, but left their health reports unchanged.

**Fix.** Such a server reports that it refuses its epoch, which raises the existing alert.

**Test.** `monitor_reports_an_outage_of_servers_whose_ledger_is_superseded` failed before.

**Cost.** None.
