# S438: servers outside the rounds kept their epoch keys

**Found by** two models that read the server's code. It is fixed for running servers, and narrowed for stopped ones.

**How it showed.** A server that was revoked, replaced, withdrawn, unreachable or paused by its traffic limit kept the keys of closed epochs. With t + 1 of those, recorded
traffic reveals recipients. A stall also kept a superseded key whole, instead of the link keys that pending submissions need.

**Cause.** Only a member that had caught up erased keys. A restriction waited for the ledger's round and for three commits, which a stall freezes.

**Fix.**

- A server also erases by each verified state that it downloads. An unreachable one downloads whenever its certificate has expired, and a paused one at doubling
  intervals, from the traffic that its leave has left.
- A server that gets no state erases its keys once more than t members have refused it for good, for any of the four reasons.
- A restriction needs only batches. A member that lists its shares in round r accepts none for an epoch that ended 5 rounds earlier, and any other counts as holding
  every share. The batches of more than t peers show that r has come. Until graded shares have been forwarded, 11 - t holders of a committee, and at least one, keep a link key
  ([S770](S770-link-keys-in-a-stall.md)).

**Tests.** These failed before: `server_that_cannot_return_erases_its_key_only_once_the_epoch_has_closed`,
`revoked_server_erases_its_epoch_keys_whether_or_not_it_ran_during_the_revocation`, `paused_server_erases_its_key_of_a_closed_epoch`, and
`superseded_key_is_restricted_during_a_stall_` before and after the releases, `replaced_server_erases_its_epoch_keys`, and
`stall_restricts_a_superseded_key_with_graded_shares_and_loses_no_saved_message`.
`paused_server_keeps_the_key_of_a_stalled_epoch_and_erases_it_later_within_its_limit` shows that nothing is erased early.

A model that tested the first fix on processes found two more cases. A server that waited at its operator's limit downloaded no state, and now does when its certificate has expired
(`servers_that_wait_for_a_joint_join_erase_their_keys_…`). A paused one could not follow a restart, and now does once that runs (`paused_server_erases_its_key_after_a_restart_of_the_network`).

**Cost.** A paused server downloads one snapshot, or about ten in a month if an epoch stays open.

## A stopped server

No rule of erasure fixes it, as long as a server's own disk opens its shares:

1. Let a submission of epoch e be saved, and let the servers of a set S stop, with a crash or a signal. In one run all others stop a moment later. In the other, they go on
   and close e. The servers of S have received the same messages in both, and run no code afterwards, so their disks are equal.
2. In the first run all servers start again, and the submission must arrive, since a crash of all loses nothing. With 500 servers that needs the keys of 301, although 100 Byzantine ones withhold theirs.
   So at most 99 honest servers can have erased theirs.
3. S can be any 30%, which is 150 honest servers. At least 51 of them thus have their keys in the second run too, and with the Byzantine ones that exceeds t.

A second model has checked this. A timeout, or an erasure at SIGTERM, is such a rule.

**Fix.** A server's own disk no longer opens its shares: it [stores its key encrypted](../../docs/protocol/ledger.md#stored-keys) under a secret that the epoch's key holders share.

| choice | reason |
|---|---|
| The masks come from the epoch keys, so nothing is dealt. | A dealing would miss the holders that are down, and then fewer than all could help. Any input quorum must suffice. |
| The quorum is D + 2, and not the input quorum of D + 1 + t. | An order or a restart can lower t to 1, and then delivers with D + 2 holders. The higher quorum would protect a stopped 40%, and lose those messages. |
| The sharing's randomness derives from the key. | It draws nothing from the server's entropy, so seeded runs keep their sequences. Whoever can compute it has the key already. |
| Only a key that the ledger has replaced is encrypted. | A later epoch could otherwise use it, and its submissions would depend on the holders of an earlier one. |
| Only the epochs that a process has seen as current under version 5 get a quorum. | The holders of an earlier one may have restricted their keys under 0.4.0, without masks. |

**Tests.** `disk_of_a_stopped_server_has_no_key_of_a_closed_epoch` was expected to fail. It had looked for the file's name after a stop at the epoch's start. It now searches the whole disk for the key, after a stop in the epoch's second half, and the earlier stop has a test of its own. `quorum_of_correct_masks_…` shows that
fewer masks give another secret. In `key_escrow.rs`, a saved message survives a crash of all servers with wrong masks from a fifth and 30% still down, a restart with five key holders, and a long wait below the quorum.

A reviewing model found that a restriction could race with the unlocking and keep no link key, that requests for masks cost a key exchange each, and that an encrypted key could be announced again. Those are
fixed, without a test: the simulation runs the pipelines on one thread. It then read the final change, and kept it. 102 new seeds of the lab's simulation passed.

**Cost.** Two key exchanges and about 100 stored bytes per key holder and epoch, and one exchange of 40 bytes with each after a start. Until then, the server acknowledges no submission.

## What remains

- **Many disks.** With t Byzantine servers, 102 stopped ones of 500 have D + 2 masks, and 60 do if the epoch has only 350 holders. Up to the input quorum that is a trade-off, which keeps the messages that
  a lower t delivers. From there on no fix exists: those disks must deliver a saved message after a crash of all, so they determine its recipient.
- **The start of an epoch.** A server that stops between its last commit before an epoch and the block with its next key has that key unencrypted. Before the epoch, it does not know the holders.
  With 10% churn an hour, about 13 of the 50 servers that leave in each epoch of 500 stop in that time, by calculation, and Byzantine leaders can prolong it.
  Announcing every next key at the epoch's start was built, and cut that to about 4. Two tests on overloaded links then failed (`mail_is_read_between_slow_shuffles_of_300_mailboxes`, and one of
  `recovery.rs`). The cause was not isolated, so the earlier schedule stays.
  `disk_of_a_server_that_stops_early_in_an_epoch_…` is expected to fail.
- Keys that 0.4.0 or an earlier release stored are encrypted only if their epoch is still current at the upgrade.

These count as stopped, since they get neither a state nor t + 1 refusals: a server whose known members have left, and a paused one whose remaining
traffic does not suffice for a snapshot. A revoked server also keeps its chain key, and its shares of the mailboxes.
