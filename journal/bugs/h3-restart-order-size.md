# A restart order outgrew its hello

**Found.** A model that tested size limits could not submit a restart once server ids had grown.

**Cause.** The order travelled in the handshake, whose limit is 16 KiB.

**Fix.** The hello carries only the signed parameters. If they are newer than the ledger's, the server asks for the order in a
frame, whose limit is that of a token file.

**Tests.** `restart_order_that_exceeds_a_hello_is_applied`.

**Cost.** One more round trip.
