# The wipe of a running client hid a failed overwrite

**Found.** A model that tested the programs. With EIO on `messages.redb`, the command printed "Wiped".

**Cause.** The daemon removed the file, and only logged the failure. The command carried over only the failures of the key files.

**Fix.** The command opens the other files first. After the daemon's exit it overwrites the removed ones through these handles, and
reports each failure.

**Cost.** The files of a running client are overwritten twice.

**Tests.** `wipe_of_a_running_client_reports_a_failed_overwrite`.
