# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

- Unmounting the dropbox volumes of all servers for 6 s left old and new mail unread (one run, no control).
- Stopping 6 of 14 servers gracefully within one commit stalled the rounds (one run). Joins that raise t, followed by crashes before the next commit, may do the same.
- `network submit` blocked for over 120 s on a partly applied revocation (one run).
- The backoff of 8 rounds for a pending submission may never coincide with the backlog cursor.
- Merging the ranges of `poll-endorsement` may block present rounds.
- The notice of two sharings may miss delayed rounds, and copies of a client that stop after `saved`.
- With several mailboxes, a reused sequence number may take a cancelled cell's result.
- A resend that arrives after a deletion may stay decryptable from a ratchet snapshot.
- Unblocking a contact may not trigger a resend that a restart skipped.
- Deleting `directory.bin` while a client runs may release held mail to revoked devices.
- With 34 or more servers, a whole committee can be in a minority partition.
- A new client may stay in `overflow` after a reset of the mailboxes.
- A limit on threads may make `Environment::run_idle` panic.
