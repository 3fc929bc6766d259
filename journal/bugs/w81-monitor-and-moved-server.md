# W81: the monitor counted a moved server as failed

**Found by** a model, on real processes. 25 rounds after `server set-address`, the status still had an alert for a server that was helping.

**Cause.** The monitor dialed the address in the epoch, which one move does not end in a network of over 10 servers.

**Fix.** If that fails, it asks at the address in the list of admissions, which more than t servers have reported.

**Test.** `monitor_asks_a_moved_server_at_its_new_address`.
