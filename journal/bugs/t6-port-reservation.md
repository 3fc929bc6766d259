# T6: another network could take the ports of servers that join later

**Found by** a model, whose lab run failed `Consistency` while other networks started on the same machine.

**Cause.** `find_free_ports` only tested the ports. Those of later or killed servers looked free to everybody.

**Fix.** It also binds the UDP ports of the same numbers until its process ends, and skips a range where that fails. This covers the lab and
every test of real processes. A caller that passes `--base-port` chooses its own range.

**Test.** `ports_without_a_listener_are_not_returned_twice`.
