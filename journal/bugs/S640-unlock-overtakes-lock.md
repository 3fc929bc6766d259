# S640: an unlock in progress undid a later lock

**Found.** A model, by searching for the cause of S551 elsewhere. The daemon checks one passphrase per second, and then hashes it. A lock
in that time reported success, and the client was unlocked afterwards.

**Cause.** The unlock took effect at its end, whatever had happened since its start.

**Fix.** The daemon counts the requests to lock. An unlock fails with 423 if that count has changed since it arrived.

**Cost.** None.

**Test.** `lock_during_the_check_of_a_passphrase_keeps_the_client_locked`.
