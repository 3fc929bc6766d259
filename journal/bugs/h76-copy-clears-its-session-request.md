# H76: a plain copy cleared its session request

**Found by** a model that read the code after a slow run. Another reproduced it in a test of the ratchet.

**How it showed.** A copy had the prekey of a request that was already answered. It failed to decrypt a newer cell, and then decrypted the old
answer. That cleared the request, so the newer message waited for its sender's next cell or timeout.

**Cause.** Any cell from the prekey counted as the answer to all failures.

**Fix.** A cell that precedes an earlier processed one keeps the request pending, under a prekey that is a hash of the used one.

**Test.** `request_stays_pending_if_an_old_answer_follows_a_newer_failure`.

**Cost.** At most one needless request.
