# The client in a browser

A model designed, built and measured this. No real phone, Safari or Firefox has run this code.

## Problem

Reporters carry phones, and laptops with Windows or macOS, and the client ran only on Linux. A page reaches all of them. It must run the same Rust
code, and keep the invariant that mail delays no request, which needs threads. An earlier prototype showed that `wasm32-wasip1-threads` can do that.

## Decisions

Only the chosen options were built.

| question | chosen | rejected |
|---|---|---|
| Where are the traits? | `qpost-environment`, which opens no socket or file. | Stubs of the native types for WebAssembly: they compile, and fail only when they are called. |
| Which C library? | None. `libc.rs` has the functions that the module needs, on `dlmalloc` and `libm`. | Zig's, as in the prototype: a further toolchain, whose threads and `malloc` must be replaced anyway. rustup's `wasi-libc` where it exists: the two builds would differ, and only one would be tested. |
| How are streams multiplexed? | HTTP/2 `CONNECT` from the crate `h2`, inside one WebSocket. It has windows of a chosen size, pings, status codes and defenses against floods of frames. | An own format: all of that would be written again. yamux: a window has at least 256 KiB, and a stream names no destination. |
| How does a bridge learn the servers? | With a monitoring credential, through the monitor's verified chain. | A static list: servers change by 10% an hour. A client's identity: it would use a mailbox. |
| How is a private address refused? | The bridge resolves a name once, and connects to the literal result. Its own queries use the same sockets. | A check before a second resolution, between which DNS can change its answer. |
| What keeps clients out of its log? | The command installs no logger. | A filter: `QPOST_LOG=trace` would enable the libraries' own lines. |
| How is a file replaced in OPFS? | Numbered files, and a table with two copies that are both written at each change. | Alternating copies: damage to the newer one would return to names whose files are removed. |
| Who holds the handles? | Two workers, one for the files of the rounds and one for the mail. | One: a read of the directory would wait for a flush of mail. |
| How does a lock clear the page? | The daemon's page runs in a frame, which it reloads as before. | One document: its reload would end the workers, and servers would see each lock. |
| How does the page reach the routes? | The daemon's whole router, with a token that `EmbeddedApi` adds. | A second router: its layers could drift from the daemon's. |

The first version started the blocking threads of the page's requests on demand. The test that mail causes no HTTP request then failed, because each new worker
loaded its script. All of them now start before the first round.

## Measurements

They ran once each, on 32 virtual cores of an AMD EPYC with a load average of 90 from other work.

| what | result |
|---|---|
| The module, at `opt-level = 2` without LTO | 17.2 MB, 5.4 MB with gzip, and 4.0 MB with `brotli -q 9` |
| A build from nothing, with the standard library | 11 CPU-minutes. It took 3.0 and 6.4 minutes in two runs with 12 jobs. |
| One bridge thread, 1,000 clients with 15 connections each | All had connected after 2.0 s, for 1.0 s of CPU. |
| A round in which all exchange 34.5 KB each way at once | The last had its echo after 0.67 to 0.93 s in five rounds, for 0.38 to 0.54 s of CPU. |
| The bridge's peak memory | 336 MB |
| What a client sends in a round of 3 s with 10 servers: idle, sending and receiving, with the mail's volume stalled, and with both stalled | Alternately 18,466 and 35,916 bytes in one message, 2,272 to 2,279 ms into the round, in all 20 rounds. Small frames added 166 to 213 bytes. |
| The same with the supervisor stalled, as the control of `tests/isolation.test.js` | Nothing |

The bridge's figures are from `cargo test -p qpost-bridge --test bridge thousand_clients -- --ignored --nocapture`. Its clients are `BridgeSockets` without a round loop,
and its servers are echo servers on loopback, so they say nothing about the servers' limits for one source address. The nginx example was run by hand on loopback:
it passed the upgrade, replaced a client's `X-Forwarded-For`, and logged nothing, also for a stopped bridge. The systemd unit has not run, nor has a build with rustup's target.

## Remaining steps

The user's guide must not name this client before steps 1 to 5 are done.

1. **Joining.** `web/shell.js` and `src/startup.rs` have a minimal form and `POST /setup`. Merge them with the daemon's `setup.js` and `setup.rs`. Require installation and
   `navigator.storage.persist()` before an invitation is accepted; headless Chromium refuses that call, so tests stub it, and the page gets no bypass. Keep the warning about the host, and remove the one about tests.
   A storage with a store but no identity, as after a crash during a wipe, is refused as initialized, and the form has no wipe: add one.
2. **Backup and restore in the page**, also for the native client. The routes of a backup exist. A restore is only in `qpost/src/commands/backup.rs`, and must move below the daemon. Ask for a backup after joining.
   A backup with a proxy fails closed, because `BridgeSockets` keeps the default `create_proxy_sockets`: ask the user, and then call `set_proxy_address(None)`. So must `UnknownProxy`.
3. **Installation.** Add a manifest, and a service worker that caches every file. Until then each lock reloads the frame's files, which the host sees, and so would a ninth blocking thread of the rounds.
   A wipe must then remove the caches and the worker too.
4. **Fixed periods online.** Count down 10 minutes with a wake lock, whatever the mail, and stop then. `status.js` must give no advice that depends on mail in this client: neither "Stay online" nor "Safe to go offline".
   A file chooser can hide the page, so photos are chosen before a period. A frozen page's WebSocket can be dead for 45 s before its ping fails: close it when the page resumes.
5. **Texts.** The page's errors and dialogs name commands, such as `qpost client run`. The guide and the threat model must say what is weaker: the host can replace the code; presence follows use; a bridge sees
   addresses, servers, times and sizes; OPFS has no file identity and no boot clock, so copies go undetected; only Chromium on Linux is known to sync and to overwrite in place; a file whose creation a power loss has undone counts as absent.
6. **Signed bridges.** `bridges.json` is unsigned and comes from the page's host. Let the organizer sign the list, verify it in Rust, and pass each URL in `link.rs`'s `OPEN`. Choose the first at random. Failover already follows only the end of a link.
   A bridge that answers every `CONNECT` with an error causes none yet.
7. **Signed files.** Make the build reproducible (`--remap-path-prefix`), let the organizer sign the hashes, and let the monitor compare them. Add an example of the page's host to `deploy/`, with Brotli and the headers of `localnet/page.rs`.
8. **QR codes** in several frames, from `invite-client`, and a scanner in the page. No secret enters a URL.
9. **Memory.** The module's limit is 512 MiB, and a failed allocation stops the client, which servers see. Bound a photo's pixels and bytes in this client. A thread's stack has no guard page.
10. **Tests that are missing:** Firefox; an assertion on the times of an idle and a busy client's messages; `check_disk_contract` on real OPFS; the daemon's page tests on this client; SIGKILL at random writes; an exhausted quota;
    failover between two bridges; the protocol's tests with a 32-bit `usize`; a processor that is throttled six times in a network of 500 servers; the data of the first start and of ten minutes; 1,000 real clients behind one bridge, for `qpost-net/src/mesh/throttle.rs`.
11. **Imports.** `qpost-client`, `-rounds`, `-net`, `-keystore`, `-store` and `-daemon` still import the traits through `qpost-runtime`, which therefore has `cfg` attributes for WebAssembly. Import `qpost-environment` there, and delete them.
    Moving each `impl LocalClient` out of the routes' files would delete the daemon's `allow(dead_code)`.
12. **The bridge's credential** shows more than it needs, namely health reports and clients' names. Give it a permit for the membership alone.
