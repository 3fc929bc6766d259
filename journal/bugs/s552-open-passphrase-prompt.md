# S552: an open prompt for a new passphrase defeated the lock

**Found.** A model that tested the programs. Whoever answered the prompt after a lock could unlock with that answer.

**Cause.** `client passphrase` tested the lock only before its prompts, and a client that did not run recorded no lock.

**Fix.** The command's keys have a [lease](s551-lock-during-key-derivation.md), so any lock removes them. It also refuses a new
passphrase from a terminal or a file if the daemon is locked or has stopped by then.

**Cost.** If the idle time ends during the command, the user has to unlock and repeat it.

**Tests.** `new_passphrase_that_is_entered_after_a_lock_is_refused` and
`new_passphrase_that_is_entered_after_a_lock_of_a_stopped_client_is_refused`.
