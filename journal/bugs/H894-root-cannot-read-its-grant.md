# H894: root could not pass its own grant to a command on another account's directory

**Found by** a model that tested the operator's tools, as a lead. Another model confirmed it.

**How it showed.** `server init` and `set-address` failed with `Permission denied` on a grant with mode 0600.

**Cause.** The command became the directory's owner before it read the file.

**Fix.** Those commands, `install-genesis` and `client init` read their token first, unless its path has a link, or another account can change it. A reviewing model asked for that, since the directory's owner could redirect it. Other input files must still be readable by the owner, or come from standard input.

**Test.** `token_files_that_only_root_can_read_set_up_the_directory_of_another_account`. It shows the bug only if root runs it.
