# Groups: mergeable rosters instead of an owner's queue

The crate [`qpost-groups`](../crates/qpost-groups/README.md) has the new rules. The client still runs the [old ones](groups.md), until [the switch](#the-switch).

## The problem

The owner's state machine grew from 1,334 to 3,554 lines in four passes of fixes, and each pass found new losses. It caused 62 of 84 reports on groups:
24 from a restored owner that rebuilds its queue, 13 from writers that identify each rejected text, 12 from audiences that follow from an epoch, 9 from the
delivery of keys, and 4 from invitations that cross departures. A group also stopped whenever its one owner was away, and took no files.

## Options

| option | result |
|---|---|
| MLS | Needs one order of commits, which no server provides. |
| DCGKA and other schemes on a causal history | That history expires with the dropbox. |
| Sender keys | Up to 10,000 cells for one removal |
| Administrators that appoint each other | In a symbolic model, a seized one's accomplice kept the group in 100 of 100 seizures, and with seniority in 34. |
| **Fixed administrators, mergeable rosters, and a stop at a revocation** | 0 of 400 in that model. Chosen. |

## Where the crate differs from the first design

| first design | crate | reason |
|---|---|---|
| Each administrator has its own key, and only removals replace it. | A key belongs to one table of members, and any administrator passes it on. | One comparison decides whether a key fits. A new writer implies a new key, so scans need no state per writer. An addition costs a key, as it does today. |
| A lease is an unexpired key from its creator. | It is a position up to which an administrator had read, and must follow every cell that can be missed. | Expiry, a lowered retention, a restart and an undecryptable cell are one rule. |
| An administrator without a lease asks every member. | It asks only the administrators, unless one was restored. | No restart and no holiday needs `group confirm`. |
| Readers reject a former writer from the row of their own sync. | The roster states the round. | All readers agree, and one that was absent still reads a writer that came and went. |
| A table field announces unknown keys, and further cells carry keys that do not fit. | A sync lists missing keys with their rounds. | The same statement covers overflow, a removal that replaces a queued sync, a restart and a confirmation. Each notice of loss names its rounds. |
| A closing creates a last key. | It creates none, and writers mark their texts since. | Nobody writes under that key. |
| A newcomer's first text is found from epochs. | Its slot says so, through the PRF's label. | No bytes, and no state for readers |

## The model

The model was written from the promises before the crate. It runs eight whole clients with real signatures, ciphers, slots and message streams for 660 rounds,
with a period of 60. Its events are commands, absences, clock errors, backups, restores, undecryptable cells, restarts, blocks, revocations, departures, closings,
files, a hostile member and a seized administrator. An adversary gets every key that any cell has addressed to it. A notice excuses a lost text only if it names the round of
one of its cells. From the crate's state, the checks take only removal stamps, to tell memberships apart.

| seeds | rules | result |
|---|---|---|
| 6,600 below 7,400 | Under development | The failures below |
| 10,000 to 19,999 | Before the last six corrections | 9 failed. The runs had 630,870 texts, 196,670 commands and 34,091 restores. 6.0% of the expected texts were not shown, and all of those had a notice or a mark. |
| 20,000 to 21,999 | Final | All passed. **A run of 10,000 new seeds on the final rules is still due**, and takes about 30 minutes of one core. |

CI runs 64 seeds, and 12 that have failed.

It found these faults of the rules. One needed a further stored field: the membership that a departure ends.

| seed | fault | correction |
|---|---|---|
| 52, 193 | A returning administrator signed on the mailbox reply from before its absence. | Signing needs a fresh reply. |
| 18, 22 | A closed group's administrator showed a lasting notice of loss. | The end of a membership ends the wait for a sync. |
| 9 | By reading its trace: a client that had left could not tell a restored administrator again. | It reports the membership that the sync lists. |
| 16, 40 | A member that was added again was told of the keys of the interval. | Missing keys count from the first round that no sync has covered. |
| 700, 16405 | An addition's raised stamp replaced a running membership, and then beat a later removal. | It is raised at the signature, and only by the time of the command. |
| 441 | That raise took a drafted member out of a text's audience. | The audience names clients. |
| 116, 14134 | A closing, or the omission of old entries, dropped a command silently. | Its user is told. |
| 3989, 13441 | A member that was added again got a false gap, and the fix stopped a resent text. | The predecessor's round decides. |
| 6437 | Marking one period missed a text, because an absent administrator had signed the removal earlier. | The marks also start at the roster's round. |
| 15265 | An overridden addition stayed in an audience. | It is removed from those. |
| 18769 | A delivered text behind a held one was never reported after a closing. | Deleted texts are abandoned once nothing can leave. |

These failures were the model's, and each changed a check or an event:

| seeds | what the model had assumed |
|---|---|
| 8, 24, 288, 11224 | That a run without faults has no notice. A removal can replace a queued sync, and a client can accept what it had declined. |
| 3720 | The same, although chained absences had kept the only administrator away for 25 of 30 rounds. Such runs now keep 20 rounds between absences. |
| 6, 6336, 5301 | That a gap is false unless the writer had listed the reader. A text that follows the addition counts too. |
| 210 and others | That a hostile member's own texts keep their order |
| 43, 2689 | That a completed promotion ends, and that a demotion beats a promotion which it has not seen |
| 51, 2027 | That a successor offers blocked clients, and that a withdrawn invitation keeps a history |
| 763, 5804 | That a confirmation is needless while the group is stopped, or while another member cannot answer |
| 9, 1135, 2018, 4953 | That unanswered invitations converge, and that a closed group removes and invites |
| 5834 | That a confirmation can forget a removal, but no closing. That is now a stated limit. |
| 3340, 4421 | A run tag of 0, with which a masked predecessor equals a reserved identifier |

The model lacks the real scan, lifetimes, a lowered retention, several mailboxes, the announcements, and groups near the limits. The last two have single tests.

### Removed rules

Each rule was removed once from a copy of the crate, and the model ran from seed 0 until its first failure, or to seed 249.

| removed rule | first seed | broken promise |
|---|---|---|
| A missed cell ends the lease. | 9 | Delivery |
| The administrators' cells are read first. | 45 | Completed removal |
| A change ends the keys. | 9 | Known removal |
| An acceptance holds for one membership. | 203 | Acceptance |
| Readers reject a client that may not write. | 33 | Write access |
| Later members get no slot. | 1 | Audience |
| Drafted members get one. | 5 | Delivery |
| A slot marks a newcomer's first text. | 0 | Order |
| Reading outlasts the closing. | 4 | Delivery |
| A former writer marks its texts. | 16 | Delivery |
| A revoked administrator stops the group. | 11 | Stop |
| A successor doubts recent changes. | 19 | Succession |
| A newcomer gets a chain from its addition on. | 0 | Audience |
| A resumption states that keys can be unknown. | 9 | Delivery |
| A departure names the present membership. | 2 | Command |
| Expiry ends the lease. | **None** | The model never lowers the retention. `lease_ends_once_the_rows_after_the_latest_sync_can_have_expired` fails without it. |
| A restart gives the notice of loss. | **None** | |
| Rounds that expire before a sync give that notice. | **None** | |
| A removal names the earlier keys. | **None** | |
| The administrators get each sync first. | **None** | |
| A restored administrator asks the members. | **None** | |

So 250 seeds show 15 of 21 rules to be needed. The last five rest on reasoning, and need more seeds or directed events, such as an administrator that never returns.

## Size

The aim was under 2,850 lines for all group code. **It is missed.** The crate has about 3,150 lines without its conversion and tests, against 3,404 for the old state machine
without its own. The client's 2,123 lines should lose about 400 at the switch. The crate adds several administrators, files, slots, successors and a type for the
announcements. It has no switchable rule, where the old one has 43.

## Announcements before groups

An announcer's old page had the urgency of a group's, and waited for the polls of the group's cells. Once a line of it is unread after 8 more, it now precedes both, in every pass.
These are rounds until one announcement is read in the client's reading model: the median, the 90th percentile and the maximum of 41 members of a group with 23 writers.

| rounds away | waiting texts | before | after |
|---|---|---|---|
| 60 | 0 | 9, 41, 222 | 6, 10, 17 |
| 60 | 300 | 11, 119, 235 | 6, 11, 19 |
| 200 | 300 | 45, 242, 552 | 7, 8, 18 |
| 1,440 | 300 | 14, 34, 213 | 4, 8, 10 |

In the same harness, 150 texts after 1,440 rounds took a median of 425 rounds before, and 449 after. Real processes are unmeasured.

## Catching up

**Not solved.** `qpost-lab model-reading --servers 500 --clients 5000 --seed 1 --trials 9 --cells 150 --kind group --group-writers 23 --away-rounds 1440` takes a median of 323 rounds in 0.5.0,
but has 95% of the cells after 80. The aim is 80 for all. These are medians of 21 members in the harness above, which also has an announcer. A cell's *hints* are the
positions of the latest cells that are at least 10 rounds older.

| what names the cells | 150 texts, 1,440 rounds away | 20 texts, the same | 300 texts, 60 rounds away |
|---|---|---|---|
| The pages alone | 397 | 32 | 588 |
| Also 8 hints in each cell | 267 | 28 | 581 |
| Also 40 hints, which fit a cell's unused bytes | 256 | 28 | 588 |
| 40 hints, and the newest 40 cells are known in the third round | 102 | 13 | 581 |
| All cells are known in the third round | 112 | 13 | 574 |
| No hints, but a long page displaces the group's cells | 250 | 30 | 588 |

The last row also broke `member_reads_all_writers_of_one_column_without_a_notice_of_loss_if_the_retention_has_8_rounds_for_each`, and was dropped.

- Hints help only if the newest cell is found first. The scan reads the oldest lines first, so a returning member must start with each writer's newest page.
- Even perfect knowledge misses the aim, and does nothing for 300 texts after a short absence. Direct mail takes 131 rounds for a burst of 400, so the choice of polls loses more than the discovery.
  The likely causes are unmeasured: the sweep ends after a few times the absence, and overdue pages displace cells that no later window covers soon.

The design that follows is: rank a group's cells as one burst that no page displaces while a sweep runs; then read the newest pages first; then add hints after the payload of a cell.
Scans still prove that nothing is missing, and no header changes.

## The switch

The model's [client](../crates/qpost-groups/src/tests/model/client.rs) shows the order of all calls. Paths are in `crates/qpost-client/src` unless they name a crate. Steps 1 to 9 are one change.

1. **Records** (`store/groups/mod.rs`). Store `Group::to_record` and `Announcements::to_record` in new erasable tables under `KEY_OWNER`. `update_group` applies `poll_effects`: `Loss` to `LOSS_TIMES`,
   `KeysErased` to `erase_group_states`, and `ScanLines` to the scan. `find_lapse_start` replaces `KEY_EXPIRY_TIMES`. It also copies `get_lifetime` to the conversation's setting.
2. **Conversion**, once at opening. `store/tests/group_conversion.rs` shows how to read both old tables. The owner's `Identity` needs its link key from the directory, and the texts need `load_complete_peer`. Scans, streams and
   held texts stay. A restore must call `handle_restore` after the conversion. An old snapshot that is read later goes to `OldSnapshot`.
3. **Notices** (`store/groups/notices.rs`, `session/mail_choice.rs`). `Payload::from_notice` takes bytes. Find the group by `Notice::compute_group_id`, or call `Group::from_notice` and pass on the earlier undecryptable and reinstatement rows.
   `find_notice_recipient` with the slot's owner replaces both `take_group_reply` and `take_group_snapshot`. Accept each recipient as a contact, so that it has a slot. The bound on invitations stays, by sender.
4. **Identifiers.** The crate has only ledger identifiers. Pin each member at its first roster, and pass `Standing::Lost` if the directory has another key for it, or another link key than the charter. Pass no standing from a partial directory.
5. **Readings** (`session/reader/groups.rs`). Build a `Reading` at each reply and before each cell. `lowest_unread_row` is `find_unread_row` over all administrators, or 0 while `may_lack_mailbox` holds. Call `settle_group_files`.
6. **Writing** (`store/groups/sending.rs`, `store/sealed_messages.rs`). Store no sealing at the queueing of a group's text, and discard those of converted unsent ones. Seal with `seal_text` when
   `find_required_text` asks. `CompressedContent` needs accessors for its bytes, and `MAX_SEALED_BYTES` 3,400 more for the slots.
7. **Reading** (`store/groups/receiving.rs`). Try `open_text`, and then the old sealing key for a text from before the upgrade, which the announcements keep. A text without a slot becomes a notice with its writer's name.
   Keep an `IncomingFiles` and the chunks for each stream. `GroupScan::record_page` must pass its lines to `open_entries`.
8. **Outbox.** Add the mark `unconfirmed` to delivered texts, and remove the refusal of files in `mail.rs`.
9. **Delete** `qpost-messaging/src/groups/`, its rules in `rules.rs`, `store/groups/rejected_texts.rs`, and in `messages/group_streams.rs` `record_group_row`, `attach_group_text` and `queue_floor_cell`. The crate's `tests/conversion.rs` runs the old rules, so first
   store its states as bytes. A member of 0.4.0 and the announcements have no test of their conversion yet.
10. **Commands and page** (`groups/`, `qpost/src/commands/mail/group.rs`, `qpost-daemon/src/{groups,block_effects}.rs`, `web/assets/groups.js`): `--admin`, `group recreate` from `list_successor_candidates`, files, `ChangeOverridden`, and a confirmation before
    blocking an administrator, which leaves its groups.
11. **Checks and docs.** Adapt `qpost-lab/src/check/groups*` and the client's and server's tests of groups, and run the view test. Measure `open_entries`, which costs two hashes per round, key and writer. Rewrite `docs/protocol/groups.md` and
    the reporter's guide, and drop the known issues L531, L915, S914, S832, W916 and W917 or restate them as the README's limits.
