# A new passphrase left the organizer's plaintext key on the disk

**Found.** A model that studied the file handling showed it, and noted that output files get no directory fsync (L18).

**Cause.** The key file was replaced by a rename, which frees the old blocks unchanged.

**Fix.** The encrypted key is first stored as `organizer.key.new`, and then written over the old file. The next command completes
an interrupted change. An output file's directory is fsynced.

**Tests.** `passphrase_change_overwrites_the_plaintext_key_also_after_a_crash`, `commit_fails_if_the_directory_cannot_be_synced`.

**Cost.** A hard link to the key file gets the new passphrase too.
