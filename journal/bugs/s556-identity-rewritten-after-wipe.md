# S556: a concurrent command wrote `identity.key` again after a wipe

**Found.** A model that tested the programs. `client passphrase` and `restore` wrote the keys after "Wiped", if the wipe ran during
their hash. `send` and `inbox --follow` created an empty store.

**Cause.** The wipe waited only for the daemon and the store, and a command used the identity that it had read before its prompt.

**Fix.** These commands, and `client init`, hold a [lease](s551-lock-during-key-derivation.md), and read the identity only after they
have it. The wipe waits for all leases and for `identity.lock`, and admits no new lease while it removes the files. A lease marks the
directory as a client's, so the wipe also covers a restore that has written nothing yet. If a holder remains after 10 s, the wipe erases
the files and fails, and so does each repetition.

**Cost.** That wait. The keys are overwritten before it.

**Tests.** `key_leases::command_that_hashes_during_a_wipe_leaves_no_file`, `passphrase_that_is_entered_after_a_wipe_creates_no_file` and
`wipe_fails_while_another_process_can_replace_the_identity`.
