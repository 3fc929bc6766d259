# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

- After repeated restores, one pair's messages took 130 rounds (one run, on a build that announced restores).
- With shaped uplinks of 12 Mbit/s and rounds of 2 s, reading took up to 38 rounds after the last change to slow shuffles, and 24 before (three runs).
  The simulation does not show it.
- Joins raise t whatever the client capacity. By calculation, a server then deals up to 512 MiB per round instead of 256 (65,536 mailboxes,
  14 servers that grow to 16), or 1,408 MiB (8 that grow to 11). Refusing the join would end growth for good, since the capacity cannot fall.
- A network whose polls take over a quarter of a round without load keeps the whole pause of 4 rounds after an overload.
- One sample of the monitor showed three servers without a fault as `repairing` (one run).
- Before the ledger converts itself, the monitor says that 0 servers are live although upgraded ones answer (seen in a run).
- For a few rounds after a direct upgrade, 0.1.0 still starts in a server's directory. When all servers did that unsupported downgrade, nothing committed after
  the next upgrade for the 30 observed rounds (two runs).
- Overflows together with blocks, resets, expiry or an upgrade, and interrupted restart submissions, have not been tried on real processes.
- With 7 of 10 servers wiped and 3 down, clients say that their admission is not on the ledger yet, and the monitor counts the wiped servers as live (seen in a run).
  Those that kept the genesis agree with each other, and so regard themselves as caught up. They decide and acknowledge nothing.
- While 100 servers with 12,000 clients stalled on a saturated machine, its sockets grew from 450,000 to 1,100,000, and no recovery was seen (one run).

## Leads after 0.4.0

Models that tested 0.4.0 and its fixes had no time for these. They come from reading the code, unless a run is mentioned.

- **Mail**
  - If a link loses the second part of every reply, a pair of columns with cells in both is read only in rounds with a canary. In the model of reading, 24 cells then took up to 267 rounds.
- **Groups and announcements**
  - After an upgrade, an addition gave a formerly blocked or reinstated member a notice of loss although no text was missing (two runs, and not in three smaller ones).
  - If a writer is killed before its acknowledgements and then removed, a text that was read may be held.
  - A restored owner with mailboxes from after its backup may stop waiting for its own snapshots too early on a slow link.
  - A delayed mailbox reply may backdate an epoch.
  - A restored owner from 0.4.0 ignores a member's second untagged list, which may have a further removal.
  - After any network restart, a resent text that is rejected and has disappeared gives a notice of loss instead of returning.
  - The browser test of an announcer's warning got no announcement within 90 s (one run of four, at a load of 300 on 32 cores).
  - With 20% of 25 servers altering replies, the lab reported two late reads, and an announcement took 19 rounds instead of 15 (one run).
- **Servers**
  - Root's command follows a link at `identity.key` to choose its account, so a directory's owner can make it stay root (by reading).

## Settled leads on mail

A model settled these.

| lead | finding |
|---|---|
| A second restore inherited the expiry of the first backup's ratchets. | Real, and fixed (`ratchets_of_each_of_two_restored_backups_have_their_own_expiry`). |
| A blocked sender's cell kept the backup secret. | Real, and fixed (`cell_of_a_blocked_contact_does_not_keep_the_backup_secret_after_a_deletion`). |
| An unblocking after a restore took indices from an uncorrected clock. | Already fixed (`unblocking_after_a_restore_takes_no_index_from_an_uncorrected_clock`). |
| On a full disk, a follower skipped a hidden message. | Already fixed (`follower_gets_a_hidden_message_although_its_listing_cannot_be_recorded`). |
| `forget-backups` after the store's removal tells no contact. | Real, and [documented](../docs/device.md#what-a-backup-can-read). The client no longer knows its contacts. |
| Clearing a draft erases no key. | Real: [S721](bugs/S721-cleared-draft.md). |
| `send --file` without a caption removes a draft's further recipients. | Real: [W722](bugs/W722-file-removes-recipients-of-a-draft.md). |
| Two forward steps of a clock prolong timers. | Real: [S723](bugs/S723-several-forward-steps.md). |
| A daemon reports a complete wipe as failed. | Real, and it could wipe another client: [L727](bugs/L727-wipe-of-a-renamed-client.md). |
| A kill during `confirm_backup` leaves a copy. | Real: [S729](bugs/S729-copy-of-a-backup.md). |
| A block leaves `undelivered_message_count` stuck behind a held predecessor. | Not reproduced (`block_leaves_no_undelivered_message_behind_a_held_predecessor`). |
| An outdated mirror that cannot be removed stays beside a writable store. | Real: [L735](bugs/L735-immutable-outdated-mirror.md). |
| A deletion reports `sent` for a saved file with an unsaved caption. | Real: [W734](bugs/W734-file-without-its-caption.md). |
| After an upgrade from 0.3.0, 630 cells of a blocked flooder delayed other mail by 100 rounds. | By the code, without a test: cells of that release name no sender, so the client must fetch each to learn whose it is. That is within the deadline for such a backlog. |
| After two restores, an undecryptable cell was counted although all mail was read. | By the code, without a test: the count is of cells, and includes receipts and the first copies of resent messages. |
| After an upgrade from 0.1.0, cancelled messages counted as missing. | Not reproduced with the stores of three releases (`text_that_is_cancelled_after_the_upgrade_is_not_reported_as_missing`). |
| A disappeared file is not resent after its sender's restore. | It is (`file_that_has_disappeared_is_resent_after_a_restore`). |
| A follower from index 0 skips a hidden message. | Real: [L856](bugs/L856-follower-that-starts-during-a-block.md). |
| A cancelled, superseded notice erases a contact's texts. | Real: [L850](bugs/L850-cancelled-superseded-lifetime.md). |
| A cancelled long text names its sender as a flooder. | Real: [W853](bugs/W853-cancelled-text-counts-as-flood.md). |
| `possibly_expired_cell_count` rose after the search. | Real: [W854](bugs/W854-range-grows-after-the-search.md). |
| A disappeared text stayed at a restored recipient. | Real, and open: [S852](bugs/S852-text-at-a-restored-setter.md). |
| A text from 0.8 s after `off` was erased. | Real: [L851](bugs/L851-text-in-the-second-of-off.md). |
| While servers abandoned every second scan, receipts were missing after 230 rounds. | Not reproduced in the model of reading, where 24 cells take at most 22 rounds (`mail_is_read_although_every_second_round_or_pass_has_no_reply`). With every second pass lost in the reference network, one case took 2,968. The runs were not repeated. |
| A read error hides an outdated mirror. | Real: [L855](bugs/L855-unreadable-outdated-mirror.md). |
| `expired_cell_count` stays stale after an unblocking. | By the code, without a test: each status loads the blocked mailboxes anew. |
| Two truncated WebP files were accepted. | Their pixels were whole. Of 592 cuts of 8 files, each accepted one gave the same bytes as the complete picture, but without the orientation if it had cut the EXIF data at the end. |
| A client that returned after its retention period showed unexpired mail only after 114 rounds. | By the code, without a test: that mail waits for the resend of its expired predecessor, which follows after half to one period, and is reported as withheld. The run was not kept. |

## Settled leads on groups

A model settled these with directed tests in virtual time.

| lead | finding |
|---|---|
| A writer that is restored from before it joined skips `skip_group_ids`. | That function no longer exists. Identifiers follow the clock, as those of messages do. |
| A returning writer may miss a removal in a mailbox that was added meanwhile. | Real, and fixed: [S707](bugs/S707-removal-in-an-added-mailbox.md). |
| A late reply to the owner may put an addition within the audience of an earlier text. | Real, and fixed: [S708](bugs/S708-late-reply-to-an-owner.md). |
| An announcer that is away for two retention periods sends only the rest of a long announcement. | Not real. Its first confirmation after an absence repeats the cell, and the same reply shows the expiry (`long_announcement_is_shown_although_its_announcer_was_absent_for_several_retention_periods`). |
| A member that accepted late withheld two new texts for over 20 rounds. | Not reproduced. They wait only for the unread lines (`member_that_accepts_after_the_expiry_of_earlier_texts_withholds_no_new_one`). |
| A writer that 0.4.0 blocked is told only once its epoch ends. | By the code, the conversion of the group now queues its notice. No test has such a store. |
| A member that has blocked the owner gets no notice when that owner is revoked. | Real, and fixed: [L710](bugs/L710-blocked-owner-is-lost.md). |
| With a capacity of 2,688, a member of 8 writers lacked 2 of 14 texts. Over three pages in one column may cause false notices. | The notices are real with a short retention: [W706](bugs/W706-writers-of-one-column.md). The loss did not show with 30% of the fetches failing (`member_reads_8_writers_of_one_column_although_30_percent_of_its_fetches_fail`). |
| A saved group text that is deleted and stranded is said to arrive. | Real, and fixed: [W709](bugs/W709-deleted-saved-group-text.md). |
| An owner that is restored from 0.4.0 tells no later member of its removal. | Real, and fixed: [W702](bugs/S608-untagged-lists.md). |
| On a saturated machine, a member that was absent for 2,896 rounds showed none of 20 announcements. | Not reproduced with 70% of the fetches failing (`announcements_of_a_long_absence_are_read_although_most_fetches_fail`). |
| On a saturated machine, two members had not read the text of a removed writer. | Not reproduced (`members_whose_polls_fail_until_after_the_removal_of_a_writer_read_its_delivered_text`). |

## Settled leads on rounds

A model settled these, on virtual time.

| lead | finding |
|---|---|
| With declared uplinks of 5 Mbit/s and rounds of 2 s, nothing committed. | That build kept to the declared rate. Servers now exceed it (`servers_that_declare_too_little_exceed_it_and_deliver_sooner`). The run was not repeated. |
| Two clocks 0.3 rounds ahead delayed reading. | Already fixed (`every_fetch_is_answered_while_three_of_ten_clocks_are_off_by_a_part_of_a_round`). |
| A leader on 1 Mbit/s stalled a shuffle for 3 rounds. | Such a leader cost one commit, and the next round had another (`server_whose_link_is_far_below_its_declared_rate_costs_at_most_one_commit_in_a_row`). |
| Nothing committed for 8 rounds after orders for short epochs and a higher capacity. | Not reproduced on half-used processors (`orders_for_short_epochs_and_a_higher_capacity_stall_no_busy_servers`). |

## Settled leads on servers

A model settled these.

| lead | finding |
|---|---|
| A prompt replacement raises the peak, and replacing 3 of 19 servers raises t. | Real: [H890](bugs/H890-early-replacement-raises-the-peak.md). |
| A `revoke-online` that fails for one name leaves the others out of the members file. | Real: [W891](bugs/W891-partial-online-revocation.md). |
| With lost rows, a server is "not helping", and growth stops. | The first is real: [W892](bugs/W892-lost-rows-in-the-status.md). The second protects those rows. |
| The status of a revoked or replaced server advises to wait. | Real: [W893](bugs/W893-revoked-server-is-told-to-wait.md). |
| Root's `server init` cannot read a grant with mode 0600. | Real: [H894](bugs/H894-root-cannot-read-its-grant.md). |
| A crash leaves a copy beside the target of a linked `identity.key`. | Real: [S895](bugs/S895-copy-beside-a-linked-identity.md). |

## Settled leads on restarts

A model settled these.

| lead | finding |
|---|---|
| After a stale directory had given a client's identifier to another, a lost message to the first stayed `delivered`. | Real. Its resend waits while the contact is held. It is now marked as unconfirmed at once (`message_to_a_held_recipient_is_unconfirmed_once_a_restart_has_lost_its_row`). |
| `restart survey` ignored the rendezvous names. | Real, and fixed (`survey_finds_the_network_although_no_known_address_has_a_server`). A name still needs an unexpired certificate, because its server gets the survey's permit. |
| A client sent six polls and no cell after a restart. | Real: [H300](bugs/h300-no-cell-after-a-restart.md). |
| `expired_cell_count` counts cells that a later lineage restores. | Already fixed (`cells_of_replaced_or_voided_rows_count_as_expired_only_until_a_restart_restores_them`). |
| After a rollback, it was 1 to 4 although all mail arrived. | By the code, it counts the known, unread cells of discarded rows. Their resends are other cells. The runs were not repeated. |
| `set-parameters` inherits the `--min-threshold` of an unused restart. | By the code, later invitations carry that bound too. The directory cannot know that the order stays unused, and a higher bound would strand them if it is used. t does not fall, and clients still require 20%. |
| A client whose join was discarded took 50 rounds to join again. | Not reproduced. `client_of_a_discarded_block_joins_again_after_its_invitation_has_expired` allows it 13. |
| `submit` failed while both parts of a split ran, and paused one although it reported no effect. | Real: [H685](bugs/H685-restart-of-a-running-split.md). |
| Five replaced servers could supply a stale base. | Real: [L684](bugs/L684-survey-of-outdated-servers.md). |
| `restart sign` printed an earlier list of announcers than the survivors kept. | It prints the directory's list, and now says that a later one takes precedence. |
| A row that no server can repair excludes all earlier rows. | Real: [L680](bugs/L680-rows-before-a-lost-row.md). |
| `submit` failed with `has expired` during a stall. | Intended, and reported as a failure: the members of an expired certificate cannot confirm an order. |
| With `--lineage` of a minority, all 51 rows were discarded. | Real: [L773](bugs/L773-returning-founders-raise-the-threshold.md). |
| `reading_spare_count` included newcomers whose repair the monitor had not queried. | Real: [W772](bugs/W772-members-without-a-key.md). |
| A client with 12 mailboxes that refused a restart's threshold reported an exceeded quota. | Not reproduced with rounds of 10 s (`client_with_12_mailboxes_names_the_threshold_that_it_refuses_in_every_round`). |

## Leads after 0.5.0

Models that tested or reviewed the last fixes had no time for these. They come from reading the code, unless a run is mentioned.

- `inbox --follow -n` on a full disk can still skip a hidden message, and each start of a client widens the range of expired cells again.
- A group's restored owner may erase texts by a lifetime of its backup, as in [L859](bugs/L859-ended-lifetime-of-a-backup.md).
- Seeds 411516, 419831 and 421553 of the groups' model fail its assertion that a run sends something, and violate no invariant.
- A refused restart that 2 of 11 servers had accepted paused the rounds for over 40 s (seen in a run).
- A survey can omit a former member that answers under both its host name and a rendezvous address.
- Behind a proxy, a client needed 26 rounds to find the network through a name with stale hosts (one run).
- If a backup has two queued additions of one client, a restored owner may date a later one by the first, so that client learns the time of a text from between its memberships.
- With 14 servers, an immediate replacement gave 15 members and t = 3, so a crash of 4 a round later stalled the rounds (one run).
- The recovery of encrypted epoch keys has not run on slow links, or on more than 20 real servers.
