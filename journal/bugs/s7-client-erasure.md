# A client's erasure did not survive a crash

**Found.** A model that tested the programs found that after a SIGKILL during a deletion, 30 of 50 deleted texts still decrypted
from free pages.

**Cause.** The old key was overwritten after the commit, from a list in memory.

**Fix.** Each opening compares the key file with the committed generations, and erases older keys once the commit is known to be
durable. A failed erasure is reported, and repeated before the next update. The opening also erases temporary files, under a
lock that a passphrase change holds.

**Tests.** `opening_completes_an_interrupted_erasure`, `opening_erases_an_old_key_of_the_mirror`,
`opening_erases_a_temporary_copy_of_the_identity`.

**Cost.** An opening reads two keys per contact.
