# Recovery silently removed the proxy

**Found.** A model that tested the programs found that the manual's recovery of a damaged store made a Tor user's client connect
directly. So did a backup from before `--socks5`.

**Cause.** The proxy is a record of the store, and an absent record meant a direct connection.

**Fix.** `client init` leaves an empty file `new-client`, which the creation of the first store removes. Any other new store,
and a restored one without a proxy, is marked, and the daemon refuses to run until it gets `--socks5` or `--no-proxy`. A
recreated store also keeps the used rounds of `requests.state`, so that no round gets a second submission.

Storing the proxy in `identity.key` would not have covered an older backup.

**Tests.** `client_that_may_have_had_a_proxy_runs_only_with_an_explicit_choice`,
`removal_of_the_store_clears_its_mirrors_and_keeps_the_used_rounds`.

**Cost.** A restored client without a proxy needs one of the options once. So does a client that an earlier release created and
never opened.

**Open.** A plain copy of the directory from before `--socks5` equals a client that never had a proxy, so it connects directly.

**Second test.** Another model found that the first version also refused a backup that has a proxy. That is fixed:
`backup_with_a_proxy_needs_no_further_choice`.
