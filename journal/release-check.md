# The check of release 0.4.0

Models that wrote none of the code made this check. It is no audit.

| check | build | result |
|---|---|---|
| Earlier finders' scripts on real processes | bafd138c | 85 of 88 pass. Two fail by design, and have successors: the turnover without a rendezvous name, and a burst beyond the polls. The download of a large snapshot failed at a load of about 300, and passed with priority on the processors. |
| New seeds of all scenarios | Several before the release | 655 ran, instead of the planned 2,000. Three fail (H311). Only 44 ran on nearly final code. |
| New seeds of the message model | Near b1e9b209 | 800 pass. |
| Upgrades on real processes | bafd138c | Healthy and stalled networks of 0.1.0 and 0.3.0 keep read, delivered, saved and queued mail. 0.2.0 ran only as its stored networks, in the simulation. Servers panic on the ledger of an unreleased commit, 156 before that release. |
| Installation from a git URL, and the demo | 883b4348 | Both pass. |
| View test | Near the release | No difference, and all 15 controls are detected. |
| Recorded mail under faults and Byzantine servers, on real processes | bafd138c | In a short run of four networks, 864 texts, 35 files, 75 texts to groups and 10 announcements were read once and in order. The lab reported two late reads. |
| Longer runs of the same | e3cc622f, and one near dc73d3d5 | None of 2,855 texts, 135 files, 329 texts to groups and 60 announcements was repeated or reordered. On the saturated machine, three runs failed checks of timing, and two ended with unread mail. A separate case found W305. |

Most ignored tests were not run. From the addition of the dealers' delays until 16cec58c, the lab could not parse a manifest, so its Byzantine leaders altered none. A test showed that.

The rest of this file is a review of the protocol code that changed since e2af560 against the invariants. The reviewer only read, and ran no test.

## Findings

| id | severity | finding | outcome |
|---|---|---|---|
| R1 | loss | The recipient takes "my directory is complete" from its entry committee's status. 9 members that freeze directory_length make it delete a new sender's delivered cell after 8 rounds, without a notice (session/reader.rs:233, 335, 341, 428). | Fixed on main (b612a00a, accdc13d): the mailbox reply authenticates the directory's length, and no cell of an unknown mailbox is judged.  |
| R2 | very low | `replace_pinned_keys` fails all unresolved submissions, so after a restart that re-admits a contact with another key, a repeated announcement shows that its announcer had pinned that contact (session/worker.rs). | Not fixed (S312). The docs advise announcers to use a dedicated identity. |
| R3 | probe (in R1's first fix) | While the directory was stale, a copied body was polled again only if it was for this client. | Fixed before landing (accdc13d) |
| R4 | wrong answer (design) | Any writer could forge a restored group owner's disappearing time. | Design rejected; the setting travels in the owner's snapshot |
| R5 | threshold (design) | An old restart permit could lower the bound of a later invitation. | Fixed before landing (max_earlier_lineage) |
| R6 | invariant 6 (design) | t servers that trickle row shares could delay the requests by 12 s. | Fixed before landing |
| R7 | proof | H231 is proved a limit only for growth of a sixth or more. | The row is narrowed to a ninth to a sixth |
| R8 | low | After a restart that reuses rows below a removal, members accept new cells of the removed writer until the rows pass it (groups/mod.rs open_cell). | Not fixed. The threat model states it. |

## Read at e3cc622f (whole files)

- qpost-rounds: rounds, builder, private, content, width, gateway, acknowledgements, relay, advice, prepared_rounds, request_state, request_file, session, sync, revocations, query, partial_directory, schedule/{mod, backoff, own_ages (most)}
- qpost-client: session/* (all), polling/{backlog, cells, choice, pairs, gap}, erasure
- qpost-daemon: lock, wipe
- qpost-messaging: groups/{mod, cell, owner, writer (most)}, messages/files/{mod, sending, receiving}
- qpost-protocol: reply/{polls, outcome, syndromes, mailbox}, window/{mod, levels}, submission/grades, parameters/quorums and wide, lineage, restart, row_writers, statement, incarnation, chain/verifier
- qpost-mpc: session, layer/{mod, dealing, agreement, open}, shuffle/{mod, bypass, input, opening, positions, prepare}, publish/* (all), products/{mod, factors}, poll/{endorsement, merging, selectors, scan, plan}
- qpost-server: pipelines/poll/{mod, attempts, collector, confirmations, endorsement, manifest, pending_reply, replies, sufficiency, width, mailbox, scans}, pipelines/{lanes, results, publish/rows, shuffle/{destination, recovery, manifest}}, attempt/wide, entry/{submit, relay, forward, grades, reconstruct, store, undeliverable, migration}, inputs/batches, ledger/{commits, holders, floor, restart, incarnations, client_revocations, revocations}, lineage/*, membership/later_lineage, statements/{mod, attestations}
- later: protocol table/key, confirmation; server ledger/{confirmations, closing}
- qpost-consensus: validators, engine/{abstention, incarnation}
- qpost-dropbox: repair/{mod, codeword, fetch, quorum, requester, responder, slots, cache}

## Read at dc73d3d5 (whole files; no finding)

- qpost-rounds: directory, restarted_directory, connection, reinstatements, stored_orders, public_files, schedule/{forecast, sweep}
- qpost-client: polling/{group_scan, index_search, page_readings}
- qpost-protocol: table/{mod, lines, pages}
- qpost-server: ledger/{checkpoint/*, directory, epochs, members, slots, transactions}, pipelines/prepare/mod, statements/{offers, set}
- qpost-admin: restart/{plan, selection, survey}, organizer/restart

Of the later commits, the protocol code and the changes to existing tests were read as diffs, some only after a peer had approved them and they had landed.

## Not read

- qpost-rounds: schedule/table, request_state_v1, status, events, health
- qpost-client: polling/{matching, restarts, snapshot, v1, v2}, store/*, backup, contacts, identity, creation
- qpost-messaging: the envelope, the ratchet, and messages apart from files
- qpost-protocol: poll/{scheme, admission}, mailbox, legacy
- qpost-mpc: poll/page_scan, permutation, powers, released, the products' equation and location
- qpost-server: the rest of ledger (chain, snapshot, state), membership and attempt; statements/storage; inbound
- qpost-net, qpost-legacy, the rest of qpost-consensus, the rest of qpost-dropbox (decoder, limits, runs)
- qpost-admin: restart/submit, the rest of organizer, volunteer, plan
- qpost-daemon apart from lock and wipe, the page, the CLI and the lab
