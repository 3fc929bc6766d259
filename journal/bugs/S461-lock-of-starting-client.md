# `lock` missed a starting client, and a copy bypassed the proxy

**Found.** A model that tested the programs locked a client that waited for free space. The command called it stopped, and it later
served its mail without the passphrase. Another model saw a plain copy from before `--socks5` connect directly.

**Cause.** The commands took a missing API for a missing daemon, and the lock existed only once the API did. Only the import of a
backup marked the proxy as unknown.

**Fix.** The lock, and the protection of the memory, exist from the daemon's start. While `daemon.lock` is held without an API,
`lock`, `lock --stop` and `wipe` leave an empty, locked request file, and succeed only once the daemon has confirmed it. The wait
counts as idle time. Every restore and detected copy without a proxy now needs `--socks5` or `--no-proxy`, also before the first
update of its store. `localnet` exempts its clients, whose servers are on loopback.

**Tests.** `daemon_that_is_locked_while_it_waits_for_the_store_starts_locked`, `stop_and_wipe_end_a_daemon_that_waits_for_the_store`,
`plain_copy_without_a_proxy_runs_only_with_an_option`, `copied_local_network_starts`.

**Changed scripts.** Three testers' scripts start a copied directory without an option: `client-exits-on-full-disk.sh`,
`saved_message_lost_after_sender_restored_from_plain_copy.py` and `deleted_texts_stay_readable_after_crash.py`. Their successors differ
only in passing `--no-proxy`.

**Cost.** A directory that is copied, or moved to another file system, needs one of the two options once.
