# Commands erased other programs' files

**Found.** A model that tested the programs saw `client status`, `run` and `wipe` erase `.notes~backup` behind a symbolic link.

**Cause.** The search for the temporary files of a crash covered every subdirectory, and took any `.NAME~XXXXXX` for its own. The
server and `network passphrase` used the same search. `Disk::erase_file` took any name that starts with `.NAME~`.

**Fix.** The caller names its files: `qpost-keystore/src/file_names.rs` for a client, and `storage/file_names.rs` for a server. Only a
regular file that replaces one of those is erased, and the search enters only the server's own subdirectories.

**Tests.** `commands_erase_only_temporary_copies_of_their_own_files`,
`temporary_files_of_a_crash_are_overwritten_and_other_files_stay`.

**Cost.** A new file must be added to its list. A file that a user names exactly like a temporary copy of `identity.key`, beside it,
is still taken for one, because released versions have left such copies.
