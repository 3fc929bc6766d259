# An open prompt for a new passphrase defeated the lock

**Found.** A model that tested the programs. Whoever answered the prompt after a lock could unlock with that answer.

**Cause.** `client passphrase` tested the lock only before its prompts.

**Fix.** After it has read the new passphrase from a terminal or a file, it refuses if the daemon is locked or has stopped.

**Cost.** If the idle time ends during the command, the user has to unlock and repeat it.

**Open.** A client that did not run at the command's start records no lock. Asking for the current passphrase last would cover that.

**Tests.** `new_passphrase_that_is_entered_after_a_lock_is_refused`. Expected to fail:
`new_passphrase_that_is_entered_after_a_lock_of_a_stopped_client_is_refused`.
