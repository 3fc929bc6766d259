# `lock` misses a client that derives its key

**Found.** A model that tested the programs. `lock` printed "not running", and the client then opened without the passphrase.

**Cause.** `client run` takes `daemon.lock` only after the Argon2 hash.

**Open.** No fix was tried, for lack of time. The command should take the lock as soon as the passphrase is entered.

**Tests.** None yet: a test has to stop the process during the hash.
