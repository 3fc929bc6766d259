# S551: `lock` missed a client that derived its key

**Found.** A model that tested the programs. `lock` printed "not running", and the client then opened without the passphrase.

**Cause.** A lock and a wipe knew only the holders of `daemon.lock` and `store.lock`. A process has the passphrase before it takes
either, and a command keeps the keys after it has released the store. S552, S554 and S556 have the same cause.

**Fix.** Every process holds a shared lock of `key-leases.lock`, from the entry of the passphrase until it has dropped the keys or
holds `daemon.lock`. A lock, a stop and a wipe revoke these leases by changing the file's time, and return only once none is left.
The daemon revokes them too, at the page's lock and at the end of the idle time. A starting client with a revoked lease starts
locked. A command finishes its current operation, drops the keys, and fails at the next one.

Ending the process from a second thread was rejected: `send` could then fail although its text is queued, and a prompt would leave
the terminal without echo. A request that lasts as long as the lock was rejected too, since it would refuse a user who enters the
passphrase afterwards.

**Cost.** A lock waits for an operation in progress, such as a backup. After 10 s, as with a suspended process, it fails and says so.
A command on a stopped client creates and removes one empty file.

**Limit.** The page's lock and the idle lock do not wait, so a suspended command keeps its keys until it resumes.

**Tests.** `key_leases::client_that_is_locked_during_its_hash_starts_locked`, `client_that_is_stopped_during_its_hash_exits` and
`lock_and_wipe_fail_while_a_suspended_follower_has_the_keys`.
