# H75: a client exited after a transient read error

**Found by** a model, on processes. It was a regression of H55.

**How it showed.** Reads of `directory.bin` failed with EIO for one round. The client exited, and read nothing until someone started it.

**Cause.** EIO counts as damage. The session ended if the file was intact at the second reading, or if its removal failed too.

**Fix.** In both cases the session starts again after a second.

**Test.** `client_keeps_running_after_transient_read_errors_of_the_directory`.

**Cost.** None.
