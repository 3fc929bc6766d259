# L90: a successful backup could not be restored

**Found by** a model, on processes. It changed the passphrase of a running client, put the older `identity.key` back, and made a backup.

**Cause.** The backup was encrypted under the daemon's newest storage key, and embedded the file on the disk, which lacked that key.

**Fix.** A backup embeds only a file that the process knows to have the newest key. Otherwise it fails, and names the remedy: another
passphrase change gives the file and the daemon a common key.

**Test.** `backup_is_refused_while_the_identity_file_lacks_the_newest_key` failed before.
