# A client was stranded when its servers had been replaced

**Found.** The manual stated it, and a model reproduced it on the programs.

**Cause.** The handshake needs the server's key, so a new server at a known address was unreachable.

**Fix.** Servers also accept a handshake under a key that follows from the network's. There, they send the chain without the
epoch, and their transport key signed with their current chain key. A client, the monitor or a joining server identifies itself
only after that proof.

**Alternatives and limits.** Sending the server's admission instead was rejected: a revoked operator can sign one for any address,
and would learn a client's name. If no known address has a server, the client needs a
[rendezvous name](../rendezvous-names.md) or `client add-server`.

**Tests.** `monitor_finds_replaced_servers_before_its_membership_expires`,
`client_and_monitor_find_servers_with_unknown_keys_at_known_addresses`, and
`client_finds_the_network_although_no_known_address_has_a_server`.

**Cost.** A handshake with a wrong key costs the server a second key exchange. Whoever knows the network's key and an address can
read the signer sets and the parameters.
