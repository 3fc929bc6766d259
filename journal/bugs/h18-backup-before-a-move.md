# A server's backup from before a change of address was refused

**Found by.** A model that reviewed the operator's tools.

**How it showed.** A server with an `identity.key` from before `server set-address` stopped, because its slot had been reassigned.

**Cause.** The address is a part of the signed admission, and the ledger accepted only the latest admission of a slot.

**Fix.** An earlier admission with the same keys may download the ledger's state, which now keeps the admission of a departed server
too. The server stores the current admission and starts again with its address. The earlier address can never join. A server that
the later address does not reach may be a leftover copy, so it stops and names that address.

A model that tested the first version started a leftover copy whose earlier address was unreachable. It took that as proof of being
at the later one, and ran as a twin. Members now dial the later address, and the server adopts it only if they reach it.

The second version counted any connection to a new port, unless a server with its keys answered at that address. A model suspected, and a simulation
confirmed, that a leftover copy then adopts the address while the moved server is down. The server now completes the handshake at the new port. It
adopts the address only if most members reach it, and most of those dials arrive at this process
(`leftover_copy_ignores_foreign_connections_while_the_moved_server_is_down`). The test takes up to 16 s.

**Tests.** `backup_from_before_a_change_of_address_is_admitted` failed before.
`restored_backup_adopts_the_later_address_as_a_member_and_after_its_departure`,
`backup_on_the_earlier_host_stops_and_names_the_later_address`, `unreachable_leftover_copy_stops_and_keeps_its_identity` and
`earlier_address_of_a_departed_server_neither_joins_nor_undoes_the_change`.

**Cost.** One admission per departed slot in the state. An unreachable server downloads a snapshot whenever its own has expired. A
server that departed before the activation still needs `server set-address`.
