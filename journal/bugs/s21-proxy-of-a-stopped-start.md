# S21: a start that waited for space dropped its proxy

**Found by** a model, on processes. `client run --socks5` waited on a full disk, and exited with 0 when it was stopped. The next run
connected directly.

**Cause.** Only the store records the proxy, and the start had not reached that write.

**Fix.** A run with `--socks5` first creates the empty file `pending-proxy`, and removes it once the store has the setting. While the file
exists, a run needs `--socks5` or `--no-proxy`. That also covers a crash or any error before the write. If not even that file can be
created, the stopped start exits with an error.

**Test.** `start_that_is_stopped_before_it_stores_its_proxy_prevents_a_direct_connection`.

**Cost.** After such a start, the next one needs the option again.
