# W40: after a passphrase change, a tab said that the running client had stopped

**Found by** a model, in Chromium. The tab promised to reconnect, and never did. 0.2.0 reconnected.

**Cause.** Since the fix of S9, a session's key derives from the newest storage key. The page took the failed proof for a stopped client.

**Fix.** The page says that its session has ended, or that another program has the port, and shows the command for a new link. A restore had the same symptom.

**Rejected.** Keeping the session would let the holder of an older `identity.key` compute a session key, and obtain the token.

**Test.** The browser test "a page says that a passphrase change has ended its session" failed before.

**Cost.** A passphrase change ends a tab's 7 days of reconnecting.
