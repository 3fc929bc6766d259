# S438: servers outside the rounds kept their epoch keys

**Found by** two models that read the server's code. It is fixed, except for a stopped server.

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

`disk_of_a_stopped_server_has_no_key_of_a_closed_epoch` is expected to fail. No rule of erasure fixes it, as long as a server's own disk opens its shares:

1. Let a submission of epoch e be saved, and let the servers of a set S stop, with a crash or a signal. In one run all others stop a moment later. In the other, they go on
   and close e. The servers of S have received the same messages in both, and run no code afterwards, so their disks are equal.
2. In the first run all servers start again, and the submission must arrive, since a crash of all loses nothing. With 500 servers that needs the keys of 301, although 100 Byzantine ones withhold theirs.
   So at most 99 honest servers can have erased theirs.
3. S can be any 30%, which is 150 honest servers. At least 51 of them thus have their keys in the second run too, and with the Byzantine ones that exceeds t.

A second model has checked this. A timeout, or an erasure at SIGTERM, is such a rule.

The argument does not show that no fix exists. A server could store its key encrypted under a secret of which the other key holders keep shares, and erase them when the epoch closes. With 500 servers and
a threshold of 301 shares, 100 Byzantine servers and the disks of 150 stopped ones lack the secret, and the 301 that a submission needs anyway recover it. That takes a sharing by every server in every epoch, a new
one as holders leave, a recovery at every start during which the key counts as neither present nor lost, and new formats. It was not built.

These count as stopped, since they get neither a state nor t + 1 refusals: a server whose known members have left, and a paused one whose remaining
traffic does not suffice for a snapshot. A revoked server also keeps its chain key, and its shares of the mailboxes.
