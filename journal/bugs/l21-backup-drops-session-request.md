# L21: a backup dropped a pending session request

**Found by** a model that tested restores. A client that was backed up between an undecryptable cell and its resend never asked again.

**Cause.** The request was part of the ratchet, which a backup omits, while the cell was recorded as seen.

**Fix.** A backup has the identifiers of the failed sessions, and the restore schedules the request with a new prekey.

**Test.** `pending_session_request_survives_a_backup`.

**Cost.** A backup reads each contact's ratchet.
