# S138: a start that ended at the passphrase dropped its proxy

**Found by** a model, on processes. `client run --socks5` got a wrong passphrase. The next run, without the option, connected directly.

**Cause.** The command unlocked the identity before it created `pending-proxy`.

**Fix.** It creates that file first, also if `identity.key` is damaged or links to a drive that is not mounted.

**Test.** `start_with_a_proxy_that_cannot_unlock_the_identity_prevents_a_direct_connection`.

**Cost.** After such a start, or one that is refused because the client is running, the next needs `--socks5` or `--no-proxy`.
