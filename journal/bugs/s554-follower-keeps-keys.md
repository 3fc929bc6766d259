# A follower keeps the keys in readable memory after `lock --stop`

**Found.** A model that tested the programs. It read the seed from `/proc/PID/mem` of an `inbox --follow` that had started before the daemon.

**Cause.** Only the daemon protects its memory, and `LocalClient` never drops its identity.

**Open.** No fix was tried, for lack of time. Each process that decrypts should protect its memory, and drop the identity once a daemon
has answered.

**Tests.** None yet.
