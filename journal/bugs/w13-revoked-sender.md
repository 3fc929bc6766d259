# `inbox` did not mark a sender that was revoked later

**Found.** A model that tested the programs found that mail that was fetched before its sender's revocation, and read
afterwards, had no warning.

**Cause.** The flag was stored at the arrival.

**Fix.** `inbox` and `search` also use the contact's current state.

**Tests.** `messages_are_copied_cancelled_searched_blocked_and_held`.

**Cost.** One more request for `search`.
