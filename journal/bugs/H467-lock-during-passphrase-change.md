# A lock during `client passphrase` left the daemon with the old key

**Found.** A model that tested the programs let the idle time end at the prompt of `--remove`. No passphrase then unlocked the client.
By reading, it also found that after a change the old passphrase still did, with the old `identity.key`.

**Cause.** A locked daemon refused the new key, and accepted only an encrypted file as proof.

**Fix.** If the daemon refuses the key, the command unlocks it with the new passphrase, passes the key, and locks it again unless the
passphrase is gone. A file without a passphrase unlocks if it has the daemon's newest key and a further one, so an interrupted removal
also ends. An older file lacks that key.

Any value of `Qpost-Activity` restarted the idle time. Now only 1 does, as documented.

**Tests.** `passphrase_change_takes_effect_although_the_daemon_locks_during_the_prompt`,
`unlock_succeeds_after_a_removal_of_the_passphrase_that_the_daemon_has_missed`.

**Cost.** None.
