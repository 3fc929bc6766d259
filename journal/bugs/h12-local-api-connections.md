# Connections without the token hung the local API

**Found.** A model that tested the programs found that 256 connections that never read their responses blocked every command.

**Cause.** `hyper` has no write timeout, and the listener accepted nothing at its limit.

**Fix.** A write that makes no progress for 10 s closes its connection. Complete requests would evade any timeout, so above the
limit the oldest connection that has not shown the token is closed.

**Tests.** `connection_that_reads_no_response_is_closed`, `unauthenticated_connections_are_evicted_at_the_limit`.

**Cost.** A connection can be closed if 256 others arrive before its first request.
