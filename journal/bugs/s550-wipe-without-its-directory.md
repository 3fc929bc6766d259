# The page's wipe succeeded although the directory had left its path

**Found.** A model that tested the programs. After a rename or a lazy unmount, `POST wipe` gave 200, and all mail remained.

**Cause.** A missing file counted as erased.

**Fix.** The route and the daemon fail if the path has neither an identity file nor a held `daemon.lock`. The error says to wipe the
current path. The daemon still exits.

**Cost.** None.

**Tests.** `api_wipe_fails_after_the_directory_is_renamed`.
