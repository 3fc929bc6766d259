# W40: after a passphrase change, a tab said that the running client had stopped

**Found by** a model, in Chromium. The tab promised to reconnect, and never did. 0.2.0 reconnected.

**Cause.** Since the fix of S9, a session's key derives from the newest storage key. The page took the failed proof for a stopped client.

**Fix.** A login also gives the page an X25519 private key. The store keeps the session's key and the public key, and backups omit both.
After a change, the token is encrypted under the stored key and an ephemeral exchange with that public key. No older copy of the
client's files has the private key, so none obtains a later token. An older `identity.key` cannot add a session either.

If the proof fails, as it can after a restore, the page says that its session has ended or that another program has the port.

**Rejected.** Accepting earlier storage keys would let the holder of an older `identity.key` compute a session key. So would stored hashes
of the sessions, once that holder has listened on the stopped client's port, where the tab sends its identifier.

**Tests.** The browser test "a page reconnects after a passphrase change, whether or not its client was running" failed before.
"a page without its private key says that a passphrase change has ended its session",
`session_key_from_before_a_passphrase_change_decrypts_no_token` and `session_that_a_full_disk_cannot_store_is_resumed`.

**Cost.** A login waits for one commit. As in 0.2.0, a passphrase change does not sign out an open tab.

**Limit.** A change still ends a session that began on a full disk, before the upgrade, before the latest 64, or in a browser without X25519.
`oldest_of_65_sessions_is_resumed_after_a_passphrase_change` is expected to fail.
