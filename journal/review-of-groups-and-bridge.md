# Review of the groups, the page and the bridge

A language model that wrote none of this code read the changes since 0.5.0 to the client's groups, the page, the bridge and the split of `qpost-runtime`.
This is a model's review, and no audit. Nothing was built or run, so each finding is argued from the code, and each patch is untested.
Of `qpost-groups`, which the client does not run, it read the model's checks but not the rules. It did not read `qpost-browser`.

## Findings

All were open when this was written.

| id | scenario | effect | proposed patch |
|---|---|---|---|
| G1 | An owner blocks a writer that has an unfetched text, and closes the group. `has_pending_text` counts that cell, which is never polled. | **The keys stay for a whole retention**, and the status says to stay online. | Skip the cells of blocked senders. |
| E1 | `qpost-runtime` imports `qpost-environment`, and `tests/dependencies.rs` of `qpost-rounds` is unchanged. | `round_loop_cannot_import_the_mail` fails. | Expect that crate, and pin the imports of `environment`, `runtime` and `groups`. |
| P1 | Only the reply of a partition arrives. `find_checked_fetch` counts it as a check of the mailbox. | The status can call it safe to go offline while mail waits. | Count only the total's reply. |
| P2 | The tab that requests a wipe is closed before the answer. | The other tabs say that it is unconfirmed until they are closed. They show no mail. | None is needed for safety. |
| N1 | 16 addresses open 64 links with 128 connections each. | The bridge exceeds the example's 131,072 descriptors, and can hold 10 GiB. | Bound the connections of all clients together. |
| N2 | One address opens idle connections. They take a global permit before their source is counted, and the nginx example has no `limit_conn`. | It displaces other clients. | Limit connections by address in the proxy, and before the handshake. |
| N3 | A member names the bridge's own public address, a third party's, or one under a NAT64 prefix in `2000::/3`. | Clients send any bytes there from the bridge's address. | The bridge's README states it. |

## What was checked without a finding

| change | check |
|---|---|
| Reading after a closing | It changes only which pages and cells fill a fetch's fixed polls. The lines up to the closing epoch are added before that epoch ends the writers, also for a restored owner. Withheld texts are still released without a scan. An expiry gives the notice of loss. |
| Announcements before groups | The header, the window and the number of polls are unchanged. The new rule displaces only dummies and the cells of groups, never direct mail. At most three announcers, each due once in 8 lines, leave passes for groups. |
| `ConversationId` | Each replaced call has its old polarity, including the two that were rewritten by De Morgan's law. The threshold and the highest ordinal of a group are the same. |
| The status's `reading` | No request depends on it. A check is recorded after its transaction, and gaps count as waiting cells. |
| Timers | Each change only delays a start. |
| The bridge's destinations | Only a listed string reaches the sockets. A name is resolved once, and its literal results are connected, so DNS rebinding has no effect. The bridge follows no redirect. |
| Private addresses | IPv4-mapped addresses are tested as IPv4. The well-known NAT64 prefixes, IPv4-compatible addresses, Teredo and 6to4 are refused. The bridge's own queries use the same sockets. |
| The bridge's memory per client | Messages, windows, headers and streams have limits, and `h2` 0.4.21 has a budget for small and empty frames. |
| The bridge's log | The command installs no logger, and its reports name no client. |
| The split of `qpost-runtime` | The code only moved, with two exceptions. `Environment::from_disk` has no network, and no remaining caller in the product needs one from it. A proxy on other sockets than `TcpSockets` opens no stream, so it fails closed. |

## Changed tests

| change | verdict |
|---|---|
| The old model's owner keeps its scan after a closing, with its own generator. | As strict. It restores the events of the recorded seeds. The model derives `has_unread_text` itself and has no blocked cells in it, so it cannot show G1. |
| `Reading::has_unread_text` and `offer_pages` in tests | Only arguments changed. |
| The timer tests press a key. | As strict. The case that must start no timer gets inputs too, so it does not pass for lack of one. |
| A file's timer needs a confirmation. | Stricter: a cancelled download and a declined dialog must start none. |
| The suspended client's test, and the Block sentence | Stricter |
| The keyboard test waits for the focus between two Enters. | As strict. It still uses only the keyboard. |
| The disk contract | Moved, and still run on all three disks. |
| The lab excuses one resend of a saved message for each restore of its recipient (W1073). | Justified, and stricter than its rule for delivered messages. **It is wider than its cause**: it also covers messages that are queued long after the session request. It should cover only those queued by the pair's first such resend. |

## Corrections of the new model

These are the ten rows of [the redesign](groups-redesign.md#the-model). None excuses a breach of secrecy that the crate's README does not state.

| seeds | verdict |
|---|---|
| 8, 24, 288, 11224 | The narrowed check concerns only false alarms. A removal that replaces a sync is **a real loss without any fault**, although with a notice, and the README now lists it. The exemption after a decline is **too wide**: `declined_ids` is never cleared, so it should hold the rounds until the next acceptance. |
| 3720 | A lighter workload after a failure, but it now matches the profile's stated absences of 10 rounds in 30. Runs with faults keep chained absences, and every other check. |
| 6, 6336, 5301 | Right. Any earlier text of another run of the writer also excuses a gap, so false gaps after a writer's restore go unchecked. |
| 210 and others | Right. No promise covers a hostile writer's order. |
| 43, 2689 | Right for two administrators, and the README now lists that limit. **Too wide** for one: its demotion ends the wait for its own promotion, which then never counts as seen, so write access goes unchecked. |
| 51, 2027 | Right |
| 763, 5804 | Right. An administrator must wait for a member that cannot answer. |
| 9, 1135, 2018, 4953 | Right for closed groups. `declined_ids` is too wide here too: it excuses a later departure that never reaches an administrator. |
| 5834 | A real limit, and stated. **Too wide**: it ends the check of the closing for every client, also for one that still knows of it. |
| 3340, 4421 | Right. A real run tag is random, and 0 with a probability of 2^-32. |

The four exemptions that are too wide should be narrowed before the run of 10,000 seeds that the switch needs.
