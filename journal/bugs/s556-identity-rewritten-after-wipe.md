# A concurrent command wrote `identity.key` again after a wipe

**Found.** A model that tested the programs. `client passphrase` wrote the keys after "Wiped", if the wipe ran during its hash. `restore` did the same.

**Cause.** The wipe did not wait for `identity.lock`.

**Fix.** It waits for that lock before it removes the files, and fails if the lock is still held after 10 s.

**Cost.** That wait. The keys are overwritten before it.

**Open.** `restore` was not examined or retested. `send` and `inbox --follow` can create an empty store after the wipe.

**Tests.** `wipe_fails_while_another_process_can_replace_the_identity`. None yet for the open part.
