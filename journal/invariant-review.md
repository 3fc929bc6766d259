# Reviews of the invariants

These are reviews by language models that wrote none of the code that they reviewed. **They are no audit**, and the protocol
has no security proof. They compare the code with the [invariants](../docs/threat-model.md#invariants). The adversary is any t
servers that cheat actively, former servers, colluding clients, and control of the network. Figures are for 500 servers and 5,000
clients. A finding without a test was confirmed only by reading.

| review | findings | subject | who wrote the fixes |
|---|---|---|---|
| First | A to G, 1 to 8 | The first complete system, and the libraries that it relies on | Mostly the reviewer. The later reviews read them. |
| Computation | M1 to M7 | The joint computation, after its optimizations | Other models |
| Ledger | L1 to L8 | The ledger, the chain, entry and the client | Other models |
| Fixes | R1 to R5 | The fixes of the M and L findings, and the changes made beside them | Other models |
| Protocol 2 | P1 to P13 | Layers, public windows, and the round with one decision | Other models |
| Delivery | D1 to D8 | Confirmations, entry, receipts, samples, gateways, repair and detours | The reviewer, except for D7 and D8. No other model has read its fixes. |

Every review found violations, and several were in the fix of an earlier one: M3, M4, L2, L3 and R3. Expect further flaws,
above all in the newest parts.

## Open findings

A finding is open if it violates an invariant or a promise, and the design does not force it. Stating it in the threat model does not close it.

| | invariant | finding | what would close it |
|---|---|---|---|
| O1 | 1, 3 | [Fixed in the client](request-isolation.md): no request waits for work on mail. The hardware is still shared, so a request is late if a commit of mail delays the fsyncs of another file by nearly 4.8 s. No device has been measured. | A reservation of the round long before its request, which a restart does not lose |
| O2 | 1, 3 | [Fixed while the client runs](request-isolation.md): a full disk changes no request. It still shows if the client restarts before there is space, and repeats a download, or if a copy-on-write file system refuses an overwrite. | Reserved space for the epoch and the directory. For copy-on-write, unknown. |
| O3 | 5 | Closed for the default parameters, up to 500 servers and 5,000 clients: a [rate limit](closing-epochs.md#limiting-the-rate-of-new-epochs) keeps Byzantine servers from starting enough epochs to drop a saved submission. The ledger's size limits can still drop one early with more scheduled epochs per retention period, over 60 forced ones, or a larger network. Its sender resends it on returning. No other model has read the fix. | Snapshots and work per round that do not grow with the open epochs |
| O4 | "Safe to go offline" | Two copies of a client that use the same round share its confirmation. Their gateway now [tells both](copied-clients.md#confirmations), and they resend. A false `delivered` remains possible if they use different committees and that notice is missing: the gateway is Byzantine, fails or differs, or the client fails before it records the notice. The message is then resent only for lack of a receipt. No other model has read the fix. | The nonce in the confirmation |
| O5 | 6, 7 | A correction and a robust attempt cost more than the attempt that failed, and unconvicted servers can force them in every round. Mail is delayed. | Unknown |

These rows of the threat model's tables on privacy and loss are no open findings.

| row | verdict |
|---|---|
| Nine members can lose a saved submission | Inherent: a committee's acknowledgements define `saved`, and a chosen 20% holds a third of the committees. **`saved` therefore does not hold against any t servers.** Only `delivered` does, and "Safe to go offline" requires it. Five members suffice if their gateway skips 4 others, and a slow link or a hostile network keeps the client from repeating its shares. The promised tolerance is 4. |
| Servers that stay away count as gone; a restart discards mail | Inherent, apart from O3. Both exceed the tolerated failures. |
| Presence is public; a restored client and the transport are recognizable | They are independent of mail. |
| Input blocks; a coalition chooses who shares a round | They narrow whose ciphertext a body is, and not whether it is real, or its recipient. |
| Contacts notice a backlog | Within invariant 1's exception, since only accepted contacts see it. A fixed rate of cells and polls forces some such dependence. |
| Servers withhold a revocation | Within that exception, but not inherent: the mailbox reply could state the count. |
| Arithmetic is not constant-time | Part of O1 at a client. The servers' uses were not examined. |
| Online clients shorten retention; a mailbox can be flooded | Inherent in a fixed rate and a finite disk. Expiry is reported. |
| An overflowed mailbox and a large burst are slow | Not inherent, but mail is only delayed, or reported and resent. |

Two earlier cases of lost saved mail are closed: t withholding key holders with ordinary churn (P6), and t withholding holders of the
mailboxes with up to 5% of departures. So are short coin nodes, retries that depended on a reply, and the bound of half a round, on which
privacy no longer rests. The leader of a first attempt is still known in advance, which breaks no invariant.

## Findings in delivery and reading

The review read what changed outside `qpost-mpc` after the previous one, except for the organizer's tools, the lab's reports, the field
kernels and most of the server's wiring. [Another review](layers.md) read the computation. D6 came from a simulation, and the others from reading.
Their tests check the defense, and none runs the attack against whole servers.

| | severity, invariant | finding | fix |
|---|---|---|---|
| D1 | high, 6 | **One proposer could exhaust every validator's memory.** A block is applied before its holders are checked. Its 1 MB could name 8 million clients, and each got a map entry for its confirmations. | At most 32 rounds for each mailbox count. |
| D2 | high, 6 | One key holder could add unlimited pending replies at a gateway, by repeating a mailbox with other confirmations. | Each format counts once per holder. |
| D3 | medium, 7 | Both gateways of a fetch had the same checksum seeds. A Byzantine one could reveal them, and so spoil the honest one's replies: 36% of such fetches failed, instead of 4%. | Each has its own seeds and syndromes. |
| D4 | medium, 7 | Reports of undeliverable submissions had 0.4 s of searches for each open epoch, and bad clients can keep hundreds open. | All epochs share that budget. The 330 free subsets of a search are still per epoch. |
| D5 | low, 6 | Servers that claimed no recent upload were a decoder's first sources in all six passes, so six wrong shares failed a decoding. | Claims order only the first pass. |
| D6 | medium, loss | With many contacts, a session request waited up to two cycles for its slot, and undecryptable messages expired first. | [Shared slots](receipts.md#when) give it one round in 40. |
| D7 | low, 6 | Two Byzantine relays could delay a pull, move a healthy connection to a detour, and drop its records. The pair then stalled until the idle timeout. | The next pull replaces the connection. The relays can still cause that replacement. |
| D8 | low | A message that was read could end as `expired`. A recipient with 33 to 64 contacts that is online for 10 rounds a day, and does not write back, sends no receipt in 21 days with probability 18%. | [Silence expires no message](receipts.md#what-silence-shows). It is reported as unconfirmed, and the next answer confirms or resends it. |

| checked without a finding | result |
|---|---|
| Requests | Samples, second gateways, backoffs and changes of committee follow from rounds, row counts, arrivals and confirmations. Dummies are resolved like real cells. |
| Confirmations | Pads and MACs bind them, and the quorum is at least k + 2t whatever degree the gateway names. |
| Checksums | They are functions of padded shares, and honest shares give zero syndromes under every seed. A forged mailbox entry must guess 62 bits. |
| Verified shares and epochs | Manifests still test the nonces, and that each submission is pending. No epoch is released while it accepts submissions. |
| The attempt driver | A round's polls are still endorsed and padded once. |
| Detours | Each record has one nonce and one ciphertext on every path, and is accepted once, in order. |

### Changed tests

| change | verdict |
|---|---|
| The test in which a gateway adds a codeword kept the old length of an entry, and no longer reached the MACs. | Loosened. Its replacement alters only what the MACs cover. |
| The fuzz test of tokens lost its count of decoded inputs, and that of replies mutated the first bytes less often. | Loosened, and restored |
| The cases of undeliverable submissions ran only with a threshold of 4. | Incomplete. They now include 100, where one silent member prevents a report. |
| The test of a lost detour record waits 2 s instead of 1 s. | Accepted: a record now counts as lost after 1.5 s. The case that needed this now has a test. |
| The re-encoding's latency test alternates between two recipients. | Accepted, although each has half the load. The old bound contradicted the schedule, and failed without a re-encoding too. Each message has the same deadline. |
| The excluded server corrupts five layers instead of one. | Accepted: the expected rounds are the same, and other tests corrupt each layer alone. |
| A returning sender resends nothing, committees report no outcomes, and the committee changes a round earlier. | Stricter. The checker also forbids needless resends. |
| The tunnel tests start without a connection. | As strict: new tests require that a broken one loses no frame. |
| Omissions are tested with a quorum of 13. | As strict: servers never used the removed setting. |
| A fetch is excused only if all of its gateways are Byzantine. A burst of 400 must be read whole. Eight members may alter pieces. | Stricter |
| A run's drain checks only for loss. | As strict: it used only that result, and the final check is complete. |
| The new burst test has 1,000 senders instead of 2,000, and a recipient that is mostly offline. The new soak compares the disk's peaks. | Accepted |
| The tests of receipt slots, preparation batches and padding bits followed changed rules. | Accepted. The deleted test that an editor's receipts drain had covered D8. |

## Findings in protocol 2

One model traced each finding in the code, and read its fix once. It ran no attack and no test. No test or simulation had shown
any of P1 to P12. The view test could not show P1 to P3 or P11: in each of them every single value is uniformly random.

| | severity, invariant | finding | fix | state |
|---|---|---|---|---|
| P1 | critical, 1 | **One server and one client could read every poll.** A dealing's signature bound the attempt, but not the transcript. A leader could give two groups different plans, and relay dealings from one to the other. Each receiver found the length wrong, and revealed its key in a complaint. | The signature binds the transcript, which includes the layer's parts. | fixed |
| P2 | high, 1 | The layer of a correction opened syndromes before the nonces were compared. For a copied or restored client, they showed the difference of two sharings. | That layer checks only degrees. | fixed |
| P3 | high, 1 | Each poll attempt counted endorsers in its own membership. After 3 joins, quorums of 301 and 302 could overlap in Byzantine servers only, and two transcripts were answered under the same pads. | An endorser joins no retry, which then lacks dealers. | fixed |
| P4 | high, 5 | A client believed 7 committee members that a submission older than 32 rounds was delivered. Eight could also advance its clock that far, and so fake "Safe to go offline". | Only a mailbox reply confirms. Anything else is resent. | fixed |
| P5 | medium, 5 | Mailbox replies confirmed a delivery before any row existed, while a restart could still void it. | A server replies only once it has the rows. | fixed |
| P6 | medium, 5 | The input quorum assumed that t falls with the key holders. With 400 holders and t = 100, withholding and 40 departures stranded all pending mail. | The quorum allows for the real t and 13% of departures. | fixed |
| P7 | medium, 5 | Seven committee members could claim that all rows had expired. That emptied the windows, and used up the passes owed for an absence. | The mailbox reply states the first retained row. | fixed |
| P8 | low, 2 | A leader could give shares at the old t to new servers whose joins had raised t. | It may name them only if t is unchanged. | fixed, with a unit test |
| P9 | low, 1 | After a restart, a server that had not yet erased a voided row replied off the codeword, by an error that depended on the selector. | The plan lists those rows, and scans read them as zeros. | fixed |
| P10 | checker | With a tenth of the servers delayed or corrupt, one cell was due in 21 rounds instead of 4. Clients with several mailboxes got the allowance for sweeps too early. Two fault tests were weakened, and one of those hid P5. | The allowances are removed, and both tests are strict again. | fixed |
| P11 | critical, 4 | **A leader and t servers could unmask addresses.** In a robust layer it could confirm its first decision to 199 honest servers, and give 201 a second. Both groups then opened the constraints under masks from the same dealings. | A confirmation needs a quorum of endorsements. | fixed |
| P12 | medium, 7 | A leader could use all 8 preparations for one round, which multiplied its work and its rows. | Servers refuse a preparation that is not needed. | fixed |
| P13 | medium, loss | Sweeps were cut to 200,000 rows to save scans. The rest of a large burst was then read only after a public change of the profile. | Windows have [samples](samples.md) of older rows, and every 11th sweep covers all. | fixed |

P11 to P13 were in
changes made during the review, so later changes need the same reading.

### Checked in protocol 2 without a finding

| subject | result |
|---|---|
| Coins | A server uses a dealing only under a coin with its own later nonce. Nodes have 32 bytes, and paths a fixed depth. |
| The layer's check | Late servers send no share. Its quorum admits one polynomial and one transcript. The masks suffice for one coin per server. |
| Products | Factors have a verified degree. Their test opens only dealers' own errors, and precedes the power sums and the commit. |
| Polls | Syndromes and values are checked before any reply. A server without its selector or a row is silent. Pad syndromes are exactly those of the code, and a reply under another t has other pads. |
| Mailboxes | Pads and MACs bind the whole format. The gateway gets no syndromes. |
| Publication | Bodies leave a server only after the commit. The ledger records the preparation that it used. Tags bind both mailboxes. |
| Requests | No header, query, gateway or change of committee depends on a polled cell, or on whether a cell is real. |
| Pulls and tunnels | A resent record repeats its ciphertext, pulls have their own nonces, and a tunnel carries the ordinary handshake. |

The review read the protocol code of `qpost-mpc`; the server's `round`, `gateway` and `entry`, and most of `attempt` and `ledger`; the
polls, replies and submissions of `qpost-protocol`; the client's `session`, `polling` and `conversation`; the mesh's relays; the
verification of repair; and the checker. It compared the fault tests of the lab, the server and the rounds with those of 0.1.0.
It did not read consensus, the chain, membership, the organizer's tools, the field kernels, or most of the migrations.

The rest of this file is about release 0.1.0, which had six invariants.

## Open findings of 0.1.0

An open finding is a violation of an invariant within its stated tolerance, as opposed to a
[limit](../docs/threat-model.md#limits) that the threat model states. Some limits do fall short of an invariant under t cheaters:
five in a committee can lose its submissions, false accusers can stop all commits, and a committee can expose polls of expired mail.

**None is known.** That is the result of reading, and no proof. The fixes of R1 to R5 were read once, by the model that found
those findings. They have unit tests, but no test runs their attacks against whole servers. M7 and 8 have no test.

R4's fix has a measured cost. A bad client's submission now stays pending, and leaders select it again. With that fix alone, four tests
of `bad_clients.rs` that had passed read an honest message late: commits took up to 6.0 s of a 10 s round, and missed the polls.
Clients now send from 0.72 of a round instead of 0.66, and those tests pass with their original limits. The slowest commit in them
takes 6.1 s. A submission with two sharings is now delivered in a later round, which two tests had expected to be rejected.

These findings ended as limits, wholly or in part. The code does not prevent them, and the threat model gives each size.

| finding | what remains |
|---|---|
| R1 | Five cheaters in a client's committee can lose a submission that it has saved. A random fifth of the servers has them in 16% of the committees. Invariant 5 thus tolerates 4 of 15 members, and not any t servers. |
| 6, M5 | Cheaters can remove half of a round's submissions, and more if they control the network or such committees. That shrinks the anonymity set, and delays the cells. |
| R4, R5 | A bad client's cells can stay pending, and cost each round a correction or a first attempt. |
| M2 | Two running copies of a client can poll the same column, which shows that the poll is real. |
| R3 | Eight cheaters in one of a client's other committees can delay a submission that needs a search of subsets. |
| 2 | A majority of a committee can shift its client's clock by an hour. |
| 3, L3, L6 | A saved submission is dropped after a retention period, or after about 35 hours in which cheaters start epochs and release none. |
| L1 | More than two thirds of an old membership can strand a new or outdated server. |
| L4 | Servers can withhold a client's revocation, but not forge one. |
| L5, L7, L8 | Cheaters can lengthen the chain by 17 MB a day, and lower its tolerance of lost disks. An unused restart order stays valid for clients. |
| M6 | Reading a mailbox needs more servers than polls do. |

## What was read

| crate | read | read by no review |
|---|---|---|
| `qpost-mpc` | All protocol code in the first review, and nearly all again in the second. The review of the fixes read the correction, the nonces, the shuffle's inputs and validation, and the polls' digits. | The in-memory network, the cost model. Later changes to `tensor`, `shuffle/shares` and `poll/index_line`. |
| `qpost-server` | `attempt`, `round`, `ledger`, `chain`, `entry`, `gateway`, `guest`, `limits`, `routing`, `membership` | `monitoring`, `membership/presence`, the supervisor. Later changes to `attempt/evidence`. |
| `qpost-protocol` | All in the first review. Later `input`, `submission`, `poll`, `reply`, `parameters`, `chain`, `epoch` and `code`. | Most later changes to `admission`, `restart` and `wire` |
| `qpost-client` | `session`, `polling`, `conversation`, the envelope, cover cells, and the store's sending, receiving and ratchets | The store's encryption, backups, the local API and the web page. Later changes to the ratchet. |
| `qpost-consensus` | The Malachite adapter, voter, log, store, gate and catch-up | The vote pool, and Malachite's own source |
| `qpost-field` | The PRF, interpolation, decoding and the 31-bit encoding | Element arithmetic, kernels, roots, matrices |
| `qpost-dropbox` | The requester, schedule, fingerprints and their verification | The store, the responder, rate limits |
| `qpost-net` | Handshake, records, frames, limits per topic | The mesh's queues and pools, the listener. Later changes to the frame decoder. |
| `qpost-admin` | The monitor's membership and survey, and changes to orders and restarts | The rest |
| `qpost` | | All, including the allocator that wipes freed memory |

## Findings of the first review

| | invariant | finding | fix | test |
|---|---|---|---|---|
| A | 1 | **A leader could unmask the degree check.** The mask was the same for all coins, so it cancelled in the difference of two openings. A poll leader with t servers could solve for a victim's polled rows. | Random dealings enter the check with weights from the coin. See M4. | Since replaced by `masks_hide_the_check_under_any_number_of_coins` |
| B | 4 | **A snapshot did not prove a decision.** A later consensus round can overrule a precommit. With 175 honest servers on an undecided seal, two shuffles of the same submissions would be opened. | Each block of a [snapshot](signer-chain.md#snapshots) needs a quorum of its members. The first fix caused L2. | `precommits_that_a_later_round_can_overrule_do_not_prove_a_snapshot` |
| C | 1 | With one lane and 5t + 2 or more servers, two transcripts could both pass a verification, and the constraints' mask would cancel. | A verification needs more than (n + t) / 2 servers. See M4. | `no_check_passes_among_servers_that_another_transcript_could_match` |
| D | 6 | **A few clients and servers could stop all rounds unaccused.** 10 servers and 53 clients made the leader omit 520 submissions, and all servers refused its manifest. | A second heuristic lowered that to 53. The [correction](bad-clients.md) has replaced both. | `clients_with_wrong_macs_cost_no_dealer_and_no_other_input` |
| E | 6 | One server could exhaust every leader's memory, which held a map entry for each bit of a report. | Only the smallest reports supply candidates, and a report has at most 8 MiB. See M3. | `oversized_report_and_manifest_are_not_stored` |
| F | 6 | An entry committee could keep a client forever, by holding back its clock. | The epoch's age also counts on the monotonic clock. | `entry_committee_that_stops_the_clock_cannot_conceal_the_next_epoch` |
| G | none | A block that left no member active underflowed in `is_departure_allowed`. | Saturating subtraction | `departure_is_refused_when_the_only_active_member_is_excluded` |
| 1 | 2 | After growth from 250 servers, 51 could forge an epoch for a returning client, and read its recipients. | The [chain of signer sets](signer-chain.md) | `growth_gives_a_fifth_of_the_servers_no_quorum_of_an_earlier_set` |
| 2 | 5 | A committee could set its client's clock without a bound, which expired the outbox. | At most an hour, and only by a majority of all servers asked. It still applies to a shorter retention. | `servers_cannot_move_the_clock_by_more_than_an_hour`, `only_a_majority_of_the_whole_committee_moves_the_clock` |
| 3 | 5 | A saved submission expired after 10 to 40 seals. | See L3. | `saved_message_is_read_when_nine_members_return_after_over_forty_seals` |
| 4 | none | A client accepted an epoch on t + 1 precommits, which prove no decision. | Servers sign only decided statements. | `refuses_older_uncertified_and_weaker_epochs` |
| 5 | none | One client's differing targets or wrong MACs cost all others an attempt or lanes. | A [broadcast of headers, and the correction](bad-clients.md) | `headers_have_a_source_only_if_the_reports_differ` |
| 6 | none | A leader could omit any older submission, and name unboundedly many windows. | Windows are bounded, and an overdue omission needs an excuse. See M5. | `overdue_submission_is_omitted_only_with_an_excuse` |
| 7 | none | Memory was bounded per peer, and not in total. | [Limits per topic, and shared pools](memory-limits.md) | `frame_above_its_topic_limit_needs_a_permit` |
| 8 | none | Ratchet keys stayed in freed memory. | The pickle is opaque, and [freed memory is wiped](library-review.md). | None |

## Findings in the computation

| | invariant | finding | fix | test |
|---|---|---|---|---|
| M1 | 1, 4 | **t dealers could alter an honest cell, and the validation then opened its recipient.** An honest holder that lacked a share counted as a correct dealer, although its error had been opened. It needed one delayed holder and at most 450 dealers, and exposed up to 50 cells per attempt. | A missing share is a [declared erasure](../docs/protocol/correction.md), which never counts. | `dealers_cannot_alter_an_input_that_an_honest_holder_lacks` |
| M2 | 1 | **Two sharings of one input, mixed at the holders, opened their difference**: the polled rows, or the recipient. Four committee members could cause them by shifting the client's clock. A restored or copied client could too. | A client never prepares a round twice. Servers [reduce each input to one nonce](../docs/protocol/correction.md#two-sharings-of-one-input) before they open a syndrome. | `entry_committee_that_moves_the_clock_back_gets_no_second_sharing_of_a_round`, `member_that_mixes_two_sharings_gets_no_nonzero_syndrome`, `second_sharing_is_erased_before_any_syndrome_is_opened` |
| M3 | 6 | E had returned for an epoch without honest submissions. 60 million reported bits took 3.0 GB and 20 s. | The nonempty reports must be a quorum first. | `invented_inputs_of_an_empty_epoch_are_no_candidates` |
| M4 | 1, 4 | **Two coins removed the random factor of the syndrome check.** C's majority applied only after the shares were sent. From a round's third attempt, that exposed the input block of each published cell. | Every degree check needs that majority. | Removed with the masked syndromes |
| M5 | none | With one honest holder that lacked inputs, cheaters could shrink a round to one honest cell. | Servers refuse a seal that loses over half. Only a refutation by over t holders blames the client. | `rejections_of_honest_inputs_count_as_ambiguous`. The bound of half and its test have since been removed. |
| M6 | none | The docs named 294 servers for reading, but a mailbox needs 328. A gateway had about 30,000 guesses of a fetch's MAC, and not one. | The docs. One part per gateway and client is verified. | `batch_has_one_guess_per_client_across_epochs` |
| M7 | 1 | A publication's failed verification tested a guess of a (t + 1)-th share: one bit per lane and attempt. | Selectors and handed-over cells are verified before their product. | None |

A, C and M4 have one cause: a mask hides one combination, and the leader chooses how many coins there are. Any opening that
follows a coin must stay masked if every server has another coin, or must follow a degree check.

## Findings in the ledger and the client

| | invariant | finding | fix | test |
|---|---|---|---|---|
| L1 | 1, 2, 5 | **126 former and 41 current servers could replace the state of every current server**, with threshold 0. A third of the long-term keys of any statement attested a snapshot, whose parameters were not verified. | Chain keys [sign the whole state](signer-chain.md#snapshots). A server that has reached it only replays the later blocks. | `former_servers_cannot_attest_a_snapshot`, `base_state_must_match_its_statement_in_every_field` |
| L2 | 4 | B's fix counted the keys of departed servers. | A block needs a quorum of the previous state's members. | `precommits_of_former_servers_do_not_prove_a_decision` |
| L3 | 5 | The first fix of 3 closed an epoch after 20 seals with enough participants. One wiped and 4 absent members, or 51 accusers, then lost saved submissions. | An epoch [closes on its members' releases](closing-epochs.md), and never on the participants of seals. | `epoch_stays_open_while_the_awaited_participants_cannot_reconstruct`, `seals_of_all_servers_that_omit_a_submission_close_no_epoch`, `saved_submission_is_never_undeliverable_within_the_tolerance` |
| L4 | none | Seven servers could mark any client as revoked for good, and so hide real revocations. | Clients verify the organizer's orders. | `servers_cannot_forge_a_revocation_or_hide_later_ones` |
| L5 | none | 50 servers could add links to the chain without limit. | A token bucket | `reports_of_lost_keys_cause_one_handover_per_three_rounds_after_a_burst` |
| L6 | none | Cheaters could keep so many epochs open that no snapshot fitted its frame. | The oldest epochs close at a size limit. | `oldest_epochs_close_when_the_open_ones_exceed_their_part_of_a_snapshot` |
| L7 | none | The chain's tolerance ignored cheaters that refuse to sign. A signer that left before a handover was recorded kept its key. | The docs. A signer erases its key before it sends that signature. | `signers_erase_their_keys_before_a_handover_is_recorded_and_complete_it_after_a_crash` |
| L8 | none | An unused restart order stays valid for clients. A stranded server still acknowledged submissions. | The docs. A server without a current certificate refuses submissions. | `server_without_a_current_certificate_refuses_submissions` |

## Findings in the fixes

| | invariant | finding | fix | test |
|---|---|---|---|---|
| R1 | 5 | **The cheaters of a client's four committees added up.** Holders pooled all pieces, so wrong ones from the three unused committees made a saved submission fail to join, in every round. With a random fifth, that affected 29% of the clients whenever the gateway's part was missing, and 69% if their own committee's cheaters lied too (a model that samples identifiers). M5's fix then blamed the client. | Pieces are joined and refuted within each committee. | `byzantine_servers_of_other_committees_cannot_prevent_the_reconstruct`, `submission_is_refuted_only_by_pieces_that_would_reconstruct_an_honest_share` |
| R2 | 5 | A member that returned from a partition did not name its shares of a later round, so key holders could erase the link key of a saved submission. | A batch names those clients. | `submission_of_a_later_round_is_deferred` |
| R3 | 5 | R1's first fix had one search of subsets for all four committees. Eight cheaters in another committee could take it. | Each committee is searched. | `byzantine_committee_does_not_use_up_the_search` |
| R4 | 5 | **A cheating leader and one dealer could get chosen saved submissions rejected for good.** The leader named exactly 350 holders, and one declared an erasure. Members then deleted their shares, and an absent sender lost its message. The threat model called that a delay. | A submission that does not decode stays pending, unless 450 dealers have a share. | `unproven_submission_is_neither_accepted_nor_rejected` |
| R5 | 5 | A refutation ignores absent members. With 1 liar and 4 absent among the 11 that had saved a submission, a leader could get it rejected. | The same: a refutation makes no rejection final. | The same |

## Tests that became less strict

Each change was judged by a model that did not write it.

| change | verdict |
|---|---|
| The snapshot test no longer checked known departures, and used too few signers. | Rejected: it hid L1. Its replacement lets all former and current servers sign. |
| The tests of D and E were replaced. | E's replacement missed M3, which now has its own. |
| `bad_clients.rs` halved the packet latency for a majority of bad clients. | Reverted, after the correction became shorter. Every case has the original latency again. |
| `EXPIRY_SEEDS` allows at most one expiry, instead of exactly one. | Accepted: the only new outcome is that the message is read. A deterministic test requires exactly one. |
| Seed 149 was added to `EXPIRY_SEEDS`. | Accepted. The checker still requires a restored sender, the recipient's report, and no 3 healthy rounds in which it could fetch. That recipient has 11 cells in one row, and faults and its absence take most of a retention of 10 rounds. With that workload, 2 of the simulation seeds 140 to 151 lose the message. |
| `read_latency` allows 2 more rounds for a second and third failure, and counts resent duplicates as backlog. | Accepted: both are bounded and have boundary tests. A needless resend now excuses its own delay. |
| The bound on shared reply planes rose from 92% to 100% of the batches. | Too loose. It is now 98%. |
| The lab's interceptor flips 7 bits instead of 1. | Accepted: the tests of cheating also passed with 1. |
| The tests of closing after 20 seals were removed with that rule. | Accepted: their replacements require that the epoch stays open. Keys are erased by the same round as before. |
| Tests of a removed step, of the relay's repeated share, of restarts and of the storage budget followed changed rules. | Accepted |

No saved seed was edited or removed.

## Checked without a finding

All of this was checked by reading.

| subject | result |
|---|---|
| Openings before the seal | Checks, syndromes of inputs and nonces, squares of the padding's seeds, the masked count and the sets of permutation keys. Keep bits and bodies follow the seal, and bodies also a second verification. |
| Erasures | Flags and shares travel in one message, and the flags enter the transcript. A valid cell has D + 1 honest dealers of its true share. Every replacement is fresh. |
| Private errors of a correction | They are functions of syndromes, need a dealer quorum of consistent shares, and give a cheater at most its own share. |
| Refutations | They change only whether a loss counts toward a round's bound. They alter no opening, and since R5 delete no saved share. |
| One sharing per input | A dealer checks the manifest's nonce digest against its own. No syndrome of shares is opened before the nonces are equal. An honest client's nonce decodes if t + 1 honest holders have it. |
| Preparation | It is verified before use, is taken by one attempt, and must match that attempt's threshold, also if it began before the previous commit. Two attempts cannot both verify with it. |
| Announcing the publication early | The message holds no share, and counts only at a server that has seen the seal decided. |
| Merged reshares and lane sets | 2d + 1 + t witnesses exceed the merged degree. A lane's value depends only on its own component. No degree falls below t + lanes - 1. |
| Bodies in the last reshare | Only kept bodies are dealt publicly, after a full verification. |
| Discard without a verification | Until the next one, only the masked count is opened, with an additive error. |
| Soundness of a verification | 4 challenges of about 2^-29 each, so 2^-116 for each coin that a leader tries. |
| Relay and MACs | Members check the client's digest, and holders the MAC, whose label binds the domain, epoch, round, client and nonce. |
| Pads | A round's polls are padded once. A mailbox's label has its version and first row. |
| Replays | A delivered, rejected or too old submission is not pending. Every resend has a new ephemeral key and tag. |
| Durability | Acknowledgements, announcements of held shares, epoch keys, link keys and votes follow their fsync. |
| Undeliverable submissions | A member needs the reports of over t holders. An honest one never reports a submission with 7 honest holders of its shares and at most 4 liars. |
| Snapshots | The statement's hash covers every field. Certificates bind the height, the block and its result, and refuse repeated signers. A server stores only what it has verified. |
| Forging an epoch | It needs q chain keys of one set. Links are consecutive, heights only rise, and the parameters carry the organizer's signature. |
| The threshold | Only an order with a higher `threshold_serial` lowers it. |
| Re-encoding | Both codes come from the same verified bodies. The old one is deleted after 5 commits with 70% complete. A share is checked against k + t fingerprints. |
| The client's traffic | Windows, retries, the relay's fallback and the reply encoding do not depend on mail, apart from the threat model's limits. Batches of polls depend on counts of cells, never on their columns. |
| Noise, `snow` | Each direction has one counter. It advances before a write, a cancelled write ends the connection, and a record has at most 65,535 bytes. |
| Malachite | Inputs are verified and valid before they are fed, which makes `ProposalOnly` safe. Effects cannot fail, so `process!` skips none. |
| `redb` | Commits have the default immediate durability, and the backend's `sync_data` reaches the file. They have one phase. The library describes a theoretical attack on that, which needs control of crashes and of the order of page writes. |
| `vodozemac` 0.11.1 | It keeps 40 skipped keys and 5 receiving chains, and allows a gap of 2,000. The client decrypts in send order, and requests a new session after a failure. |
| The client's own Diffie-Hellman step | It has the salt, input and 64-byte output of the library's `root_key::kdf`. A decryption refuses a ratchet key of small order. Editing the pickle depends on a private layout, so read it again at each upgrade. |
