# Nothing reported a network without rendezvous names

**Found.** A model that reviewed the limits calculated that, at 10% churn an hour, most clients that are away for three days know no
current server. Rendezvous names prevent that, but are off by default, and only `network found` mentioned them.

**Fix.** The monitor warns for as long as the epoch has no names.

The report also asked that a client use whichever server now has a known address. Release 0.4.0 already does: with real processes, a
client that was away while all ten servers were replaced read its mail through a new server on a founder's port. That had no test.

**Tests.** `monitor_warns_while_the_network_has_no_names`,
`client_without_names_finds_the_network_through_another_server_at_a_known_address`.

**Limit.** With no name and no server at any known address, the client needs `client add-server`. It tries 16 addresses per round.
