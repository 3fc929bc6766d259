# S647: a wipe and a command waited for each other

**Found.** A model that tested the fix of S556. If a running client was wiped during the second hash of `client passphrase`, that command
wrote the keys again, and they stayed for 10 s. The wipe then failed. `client backup` caused the same wait.

**Cause.** The daemon waited for the command's lease while it held the store, and the command waited for the store without testing its
lease. The change of the passphrase compared `identity.key` only before its hash, and took an unreadable file for an unchanged one.

**Fix.** A command stops waiting for the store once its lease is revoked. The identity is replaced only if, after the hash, the file is
still the one that the process has read.

**Cost.** None.

**Tests.** `wipe_of_a_running_client_succeeds_during_a_backup`, `wipe_of_a_running_client_succeeds_during_the_hash_of_a_new_passphrase`,
`backup_that_waits_for_the_store_releases_its_keys_at_a_lock` and `passphrase_change_does_not_write_an_identity_that_a_wipe_has_overwritten`.
