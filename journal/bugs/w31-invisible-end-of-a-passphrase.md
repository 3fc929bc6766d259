# W31: a passphrase file could set a passphrase that nobody can type

**Found by** a model, with variants of the files that users write. Rosters, invitations and `server.toml` were read correctly, or refused with the cause.

**Cause.** A trailing space, as `echo` writes it on Windows, or a lone carriage return became a part of a new passphrase.

**Fix.** Such a file is refused when it sets a passphrase. It still opens what it has protected before.

**Test.** `passphrase_file_is_used_whole_or_refused`.
