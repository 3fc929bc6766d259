# Review of the six invariants

This is a review by a language model that wrote none of the reviewed code. It is not an audit. It compares the code with
the [invariants](../docs/threat-model.md#invariants), and with the source of the libraries that they rely on. The same
model wrote most of the fixes, and nobody else has reviewed those.

## What was read

| crate | read | not read |
|---|---|---|
| `qpost-mpc` | All protocol code, with slices, witnesses and the kept-only second stage | The in-memory network |
| `qpost-server` | `attempt`, `round`, `ledger`, `entry`, `gateway`, `guest`, epoch keys | Joining, leaving, monitoring, the supervisor |
| `qpost-protocol` | All | |
| `qpost-client` | `session`, `polling`, `conversation`, the envelope, cover cells, and the store's sending, receiving and ratchets | The store's encryption, backups, the local API and the web page |
| `qpost-net` | Handshake, records, frames | The mesh |
| `qpost-consensus` | The Malachite adapter, voter, log, store, gate and catch-up | The vote pool |

`qpost-field`, `qpost-dropbox` and `qpost-admin` were not reviewed. Figures are for 500 servers and 5,000 clients.

## Open findings

Each was confirmed by reading the code, and none has a test.

| | invariant | finding | size | remedy |
|---|---|---|---|---|
| 1 | 2 | `Attestation::verify_epoch` bounds t by the verifier's last epoch or invitation. After growth, fewer than 20% of the current servers can forge an epoch whose keys they hold, and read the client's recipients. | 51 servers deceive a client that was last online at 250 servers, if it asks one of them first. | Ask several servers and take the highest t, as the monitor does. Or let the organizer's parameters expire. |
| 2 | 5 | `close_tally` adopts the committee's median clock without a bound. Jumps of one retention period expire the outbox, and two delete the cells that wait to be polled. A jump also postpones a peer's next stand-alone receipt or session request to the false time. | It takes 8 of the 15 members. A random 20% also sets the clock in about 0.7% of the epoch downloads, until the next acknowledgements. Recipients stay hidden. | Count retention and delays on the local clock, and confirm a large correction with more servers. |
| 3 | 5 | A saved submission can expire. A superseded epoch closes after 10 seals without one of its submissions, or after 40. | 9 committee members, or over 150 key holders, must be down for that long. The sender resends, but only once it is online. | None: this is the price of erasing epoch keys. |
| 4 | none | A client accepts t + 1 precommits, which do not prove a decision (see fixed finding B). | A cheating proposer can give it a valid but undecided epoch. Its threshold and keys are genuine. Its submissions may fail until the next epoch. | Attest with t + n / 3 signers, 2.7 times the bytes. |
| 5 | none | One client can harm others. Different poll targets for different servers fail each round's first poll attempt. Wrong MACs leave 20% of the servers out of the polls. | One more attempt per round, or fewer lanes. | Always report fingerprints, at 8 bytes per fetch. |
| 6 | none | A leader can omit any older submission and any fetch, and nothing accuses it. It can also name unboundedly many windows through `PollInputs::rows`. | One round of delay per turn as leader. An 8 MiB manifest costs about 6e9 comparisons. | Check omissions of all ages, and bound `rows.end`. |
| 7 | none | Memory is bounded per peer, and not in total. | Each member can hold two incomplete frames of 256 MiB, and as much for each message kind of the current exchange. | A frame limit per topic. |
| 8 | none | `OlmSession` copies ratchet keys into `serde_json::Value` and growing buffers, which are not wiped. | Old keys can stay in freed memory. | A library interface that takes a random generator. |

## Fixed findings

| | invariant | finding | fix | test |
|---|---|---|---|---|
| A | 1 | **A leader could unmask the degree check.** Servers never compare their coins, and the mask was the same for all coins, so it cancelled in the difference of two openings. A poll leader with t servers could name only its victim's fetch, and solve for the polled rows. | Random dealings enter the check with weights from the coin (`request_coin_mask`). | `leader_that_sends_two_coins_cannot_unmask_the_degree_check`, which fails without the fix |
| B | 4 | **A snapshot did not prove a decision.** One honest precommit shows a polka, which a later consensus round can overrule. Cheaters could move honest servers to an undecided seal. With 175 of them, two shuffles of the same submissions would be opened. | Each block of a [snapshot](signer-chain.md#snapshots) needs a quorum of its members. The first fix, t + n / 3 signers, also counted former servers. | `precommits_that_a_later_round_can_overrule_do_not_prove_a_snapshot` |
| C | 1 | With one lane and 5t + 2 or more servers, two transcripts could both pass a verification. The zero mask of the constraints would then cancel. It affected 12 or 13 servers from a round's third attempt, and networks with t = 1. | A verification needs more than (n + t) / 2 servers. | `verification_fails_among_servers_that_another_transcript_could_match` |
| D | 6 | **A few clients and servers could stop all rounds unaccused.** The leader preferred the dealers that lacked the fewest inputs, so cheaters' claims removed honest submissions, and all servers refused the manifest. | A second heuristic charges each missing input to the servers that lack it. The better result is used. | Replaced with the heuristic, by `clients_with_wrong_macs_cost_no_dealer_and_no_other_input` |
| E | 6 | One server could exhaust every leader's memory, which held a map entry for each bit of a report of up to 256 MiB. | Only the smallest reports supply candidates. Reports and manifests have at most 8 MiB. | `invented_inputs_of_an_empty_epoch_are_no_candidates`, `oversized_report_and_manifest_are_not_stored` |
| F | 6 | An entry committee could keep a client forever, by holding back the clock on which the client noticed an overdue epoch. | The epoch's age also counts on the monotonic clock. | `entry_committee_that_stops_the_clock_cannot_conceal_the_next_epoch`, which fails without the fix |
| G | none | A proposed block that left no member active underflowed in `is_departure_allowed`, which panics in a debug build. | Saturating subtraction. | `departure_is_refused_when_the_only_active_member_is_excluded` |

Finding D, measured on `select_inputs`. Each colluding client's share is missing at the same 150 honest servers, and each
cheater claims to lack other submissions. Servers refuse a manifest that omits over 500.

| cheating servers | colluding clients | omitted before | omitted after |
|---|---|---|---|
| 10 | 53 | 520 | 53 |
| 50 | 12 | 550 | 12 |
| 100 | 7 | 600 | 7 |

The charges alone did worse than the old rule where many honest servers lack the same half of the inputs, so both stay.
An attack on both at once was not measured.

A and C have one cause: a mask hides one combination, and the leader chooses how many coins there are. Any new opening that
follows a coin must stay masked if every server has another coin, or must follow a verification.

## Checked without a finding

| subject | result |
|---|---|
| Openings before the seal | Checks, input syndromes, squares of the padding's seeds, the masked count and the sets of permutation keys. Keep bits and bodies follow the seal, and bodies also a second verification. |
| Replays | A delivered, rejected or too old submission is not pending. MACs bind the epoch, round and client. Every resend has a new ephemeral key and tag. |
| Durability | Acknowledgements, announcements of held shares, epoch keys and votes follow their fsync. |
| The threshold | On the ledger, only an order with a higher `threshold_serial` lowers it. |
| The client's traffic | Windows, retries and the reply encoding do not depend on mail, apart from the threat model's limits. |
| Noise, `snow` | Each direction has one counter. It advances before a write, a cancelled write ends the connection, and a record has at most 65,535 bytes. |
| Malachite | Inputs are verified and valid before they are fed, which makes `ProposalOnly` safe. Effects cannot fail, so `process!` skips none. Certificates refuse repeated signers. Malachite's own source was not read. |
| `redb` | Commits have the default immediate durability, and the backend's `sync_data` reaches the file. They have one phase. The library describes a theoretical attack on that, which needs control of crashes and of the order of page writes. |
| `vodozemac` 0.11.1 | It keeps 40 skipped keys and 5 receiving chains, and allows a gap of 2,000. The client decrypts in send order, and requests a new session after a failure. |
| The client's own Diffie-Hellman step | It has the salt, input and 64-byte output of the library's `root_key::kdf`. A decryption refuses a ratchet key of small order, so a peer cannot make the next encryption panic. Editing the pickle depends on a private layout, so read it again at each upgrade. |

## After the review

Open finding 2 is bounded: a client now corrects its clock by at most an hour
(`servers_cannot_move_the_clock_by_more_than_an_hour`). With a retention of under an hour, the finding still applies.

Open finding 3 is fixed, at the second try: an epoch [closes on its members' releases](closing-epochs.md), and no longer after 20 seals.
Open finding 7 is bounded by [frame limits per topic and shared pools](memory-limits.md). Open finding 8 is fixed: the
pickle is opaque, and [all freed memory is wiped](library-review.md).

Open findings 5 and 6 are addressed in [bad-clients.md](bad-clients.md), which also replaced the heuristics of finding D.
Open findings 1 and 4 are fixed by the [chain of signer sets](signer-chain.md).
