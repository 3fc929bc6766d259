# H12: idle connections stopped a server as a disk failure

**Found by** a model: with a limit of 4,096 descriptors, 4,300 idle connections made the server's file operations fail.

**Cause.** The table of handshakes had a fixed capacity, whatever the limit.

**Fix.** The TCP listener closes an accepted connection whose descriptor lies in the last quarter of the limit, and returns an error, on which
the mesh evicts stalled handshakes. The kernel assigns the lowest unused descriptor, so inbound connections of any kind, authenticated or
not, leave that quarter to files and outbound connections.

The metrics port has its own listener, through which a model that tested the fix stopped a server in the same way. It now has the local API's
timeouts and limit of 256 connections.

**Tests.** `inbound_connections_leave_descriptors_for_files` and `idle_connection_is_closed`.

**Cost.** Inbound connections get three quarters of the descriptors.

## Memory

A mailbox, even a revoked one, could keep 4 rounds of connections open, with about 200 MB of incomplete requests. The quota counted
only new connections. A mailbox now has at most 16 open ones, and a further one closes the oldest, so that broken connections lock
no client out. That bounds a mailbox at about 12 MB.

A pending handshake read 64 KiB whatever the size of its record, and accepted a first record of 16 KiB, so 4,096 held about 320 MB.
A read now takes at most the record's limit, which is 256 bytes for the first. Only a handshake that has passed the throttle can
hold a hello of 16 KiB, which makes 64 MiB for 4,096.

`mailbox_cannot_accumulate_connections_over_several_rounds` and `handshake_that_waits_for_its_turn_holds_under_a_kilobyte` failed before.
