//! Saved mail is decrypted and shown in order after outages, cancellations and restarts.
