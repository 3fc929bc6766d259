# The code against its libraries

A language model that wrote none of the consensus, dropbox or handshake code compared it with the source of its libraries.
It is not an audit. [An earlier review](invariant-review.md#checked-without-a-finding) covers `redb`.

## Mismatches, all fixed

| library | mismatch | fix | test |
|---|---|---|---|
| Malachite 0.8.2 | It drops a round's third proposal unless it already holds that value's polka. The voter fed a fetched third proposal first, and never again. After a proposer's equivocation, a server then precommitted nil despite a polka, which cost a consensus round. | The voter withholds such a proposal until the machine has the polka. | `third_proposal_of_an_equivocator_draws_a_precommit_with_its_polka` |
| `vodozemac` 0.11.1 | The client edited the private layout of a pickle. | It uses the public low-level interface only. See [end-to-end.md](end-to-end.md). | `converses_with_a_session_of_the_library_and_keeps_five_chains` |
| `snow` 0.10.3, `serde` | `snow` wipes no key, and `serde` buffers the keys of a tagged enum in growing vectors. No caller can reach either copy. | The binaries wipe every freed heap block, with `zeroizing-alloc`. That covers shares too. Copies on the stack remain. | None: reading freed memory is undefined behavior. |

Wiping took 14.8, 16.3 and 12.5 CPU seconds against 13.1, 13.8 and 13.6 without, for one simulated seed of 20 servers, run
alternately in a development build on an overloaded machine. The mean is 8% higher, which is inside the spread.

## Malachite

Read: the handlers of votes, proposals, certificates, timeouts and decisions, `process!`, and the driver's multiplexer. Not
read: the round state machine and the vote keeper.

| the library | qpost |
|---|---|
| `process!` logs a failed effect and continues. | No effect can fail. The log is written outside the machine. |
| It queues inputs before round 0, and qpost gives that queue no capacity. | `Start` precedes every other input. |
| It drops votes and proposals over 10 rounds ahead. | Later votes enter as a round certificate, and proposals only up to the current round. |
| It drops a proposal whose polka round is not below its round. | The pool refuses it first. |
| `ProposalOnly` treats every value as valid. | The pool evaluates each block first. |
| A precommit prunes the polkas of earlier rounds. | The voter asks the machine for a polka, and feeds it again before a proposal that names it. |
| `decide` panics on a failed verification of its own certificate. | That effect always succeeds, and the engine takes decisions from the pool. |
| It reads the system clock only with a target time. | There is none. |
| It expects the precommit timeout to run after any quorum, so that a lock's polka spreads within its round. | It is skipped only after a quorum of nil prevotes too, which rules out a polka (`precommit_timeout_is_skipped_only_after_a_quorum_of_nil_prevotes`). |
| From round 10, a validator that locks broadcasts its polka and proposal. | Peers fetch both, from round 0 (`polka_that_only_one_validator_saw_is_fetched_within_its_round`). See [consensus-outages.md](consensus-outages.md). |
| Thresholds are strictly above 2/3 and 1/3. | The same. |

## snow

| the library | qpost |
|---|---|
| A message has at most 65,535 bytes with its tag, and a shorter one than the tag is an error. | The record's length has 16 bits, and plaintexts have at most 65,519 bytes. |
| The stateless transport leaves nonces to the caller, and refuses 2^64 - 1. | One counter per direction, which advances before a write and after an authenticated read. A cancelled write ends the connection. |
| It never rekeys by itself. | Neither does qpost. A mesh connection's keys last as long as it does, so a later compromise of a running server reveals that connection's recorded traffic. |
| X25519 accepts keys of small order. | Only the owner of a static key can choose one, and thereby lets others impersonate itself. |

## The dropbox

The erasure code uses no library: it is packed Shamir sharing from `qpost-field`, because polls compute on it. Durability
rests on the file system calls of `DirectoryDisk`.

| requirement | qpost |
|---|---|
| `fdatasync` covers a file's data and length, but not its name. | Creating a file or a directory syncs its parent. |
| `tempfile`'s `persist` syncs neither the file nor the directory. | `replace_file` syncs the file before the rename, and the directory after it. |
| After a failed sync, the page cache may show data that is not on the disk. | The index lists a row only after a successful sync. Each slot has a checksum. |
| A torn write can damage a whole page. | Slots share no page. |
| `rangemap` panics on an empty range. | Stored ranges are filtered, and empty queries return early. |

## Libraries added after 0.1.0

Only the functions that qpost calls were read.

| the library | qpost |
|---|---|
| `hyper`: `header_read_timeout` panics without a timer, and does not cover the body. | A timer is set, and the body has its own timeout. |
| `hyper-util`: `GracefulShutdown::shutdown` waits for every watched connection, without a timeout. | The daemon aborts it after its drain timeout. |
| `tracing-appender` drops lines when its queue is full. Its guard flushes for 1 s, or prints to standard output if the queue stays full. | Dropping is intended. Each command holds the guard. |
| `jiff`: `TimeZone::system` falls back to UTC. | The zone is printed with the time. |
| `deunicode_char` returns `None` for an unknown character, and may return capitals. | Both are handled. |
| `unicode-security`: `skeleton` does not fold case. | Names are folded before and after it. |
| `icu_properties`: the group `Other` includes unassigned code points. | Characters newer than its tables count as unprintable in names. |
| `statrs`: `sf(x)` excludes x. | The limit is the least count whose excess is improbable. |
| `rustix`: `setpriority_process` is the bare system call. | It is called only on Linux, where it affects one thread. |
| `backon` stops after 3 delays by default, and adds its jitter above the limit. Without `std`, its default seed is a constant. It computes in `f32`. | Each call takes at most two delays from a new iterator. The jitter starts from half of the delay, with a seed from `Entropy`. |
| `async-speed-limit` adds its refill period to every wait, and panics on a period of zero. Its default clock is the system's. | The period is 1 µs, which cancels the bucket's capacity of 1 µs. The clock is `tokio`'s. |

## The client's libraries

| the library | qpost |
|---|---|
| `redb`: new space of a backend must read as zeros, and a read beyond its length must fail. | A page that was added since the opening and never written reads as zeros (`new_space_reads_as_zeros_also_after_a_truncation`). An older page of zeros counts as damage: no commit refers to an unwritten one. |
| `curve25519-dalek`: `map_to_curve` gives no uniform point, and ignores the top bit. Its inverse has 16 candidates. | Ephemeral keys are drawn as scalars, and rejection sampling makes the string uniform. The substitute for an invalid key needs only an unknown logarithm. |
| `ureq` takes a proxy from the environment, follows redirects, has no timeout, and limits `read_to_vec` to 10 MiB. | There is no proxy and no redirect, the timeout is 60 s, and bodies are read through `with_config`. |
| `axum` limits bodies to 2 MiB. | The limit is 8 times the longest text, which covers JSON's escapes. |
| `argon2` leaves the caller's memory blocks to the caller. | They are wiped on drop. |
| `subtle`: `ct_eq` on slices reveals whether the lengths differ. | Tokens and authenticators have fixed lengths. |

## Dependencies

Each crate's dependencies were searched for in its source. `qpost-protocol` did not use `proptest`, and `qpost-lab` listed
two twice.
