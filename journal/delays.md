# What failures and attackers can still delay or reveal

The [threat model](../docs/threat-model.md#limits) states each kind of limit once. This file has the individual cases with their numbers, for 500 servers
and t = 100. Models derived most of them on paper, and only the defenses have tests.

## The cases

This describes commit e3cc622f.

### Privacy

- **Presence is public.** A cell's sender is one of that round's clients. A user who stays online until all mail is read
  reveals that too.
- **A recipient can prove who wrote a cell.** With its keys and the published rows, anyone can verify that the sender's own entry in the
  sender table names that cell. Up to 0.3.0, the recipient could have forged it.
- **Contacts can notice a backlog.** Other incoming cells delay the fetch of a contact's message, and so its receipt. Other
  outgoing cells delay messages. A cell also shows its recipient that the sender's mailbox sent nothing else in that round, and a
  contact that writes constantly gets up to 36 receipts a day. Above 32 accepted contacts, the rate of receipts shows their number
  within a factor of 2.
- **The recipient of a file watches its sender for up to 146 rounds.** Each gap between chunks shows a round in which that mailbox wrote to
  somebody else, or was offline. It does not show to whom. A recipient that deviates can have an unconfirmed file repeated three
  times, and once more at each timeout or restart. Files other than reduced photos keep their metadata.
- **A crash on a slow disk can show that there is mail.** Storing mail can delay other writes, and a client that crashes meanwhile repeats
  a download. Requests that waited for the disk would show every such delay
  (`crash_after_a_delayed_write_repeats_a_download_and_changes_no_later_round`).
- **A full disk can show that there is mail** if the client's reserved space does not suffice, for example because another program
  takes it, or the capacity rises. The client then repeats downloads after a restart, or skips rounds on a copy-on-write file system.
  A reserve for the highest capacity would take 59 MB, and leave small volumes no space for mail
  (`full_disk_repeats_a_download_after_a_rise_of_the_client_capacity_and_changes_no_later_round`).
- **The shuffle is not uniform.** Cells of one input block never share an output block. A colluding client that recognizes its own
  cell thus excludes 1.4% of the senders for 72 other cells.
- **A coalition can choose who shares a round**, by postponing submissions. That narrows whose ciphertext a body is. Whether it is
  real, and its recipient, stay hidden in a round of any size.
- **A restored or copied client is recognizable.** Its windows show the age of its backup, and two running copies send two
  fetches. It writes one cell to each accepted contact of its backup, also to one that was blocked later.
- **Servers can delay a client's revocation** for another client by up to 3 rounds, with 9 members of its committee and its gateways.
  Longer needs 17 of the 32 random key holders that it then asks. They cannot forge one. Some delay is inherent, because a revocation can commit while
  the answer to the latest check is in transit (`mail_leaves_directly_after_a_concealed_revocation_and_its_sender_is_told`).
- **Inversion, error location and root finding are not constant-time.**
- **The transport is recognizable.** It is Noise over TCP with a fixed prefix.

### Groups

- **One member in the coalition shows it the group**: the members, the texts, and the rounds in which their writers sent no other mail.
- **A member can prove to anybody who wrote a text**, because every cell is signed.
- **A removal takes a round for each writer, while the owner is online.** Until then, the removed member reads the writers whose snapshots are not delivered.
  Servers can prolong that by dropping the owner's cells, and the owner sees it. If a restart loses a snapshot that a writer has not read, the same
  holds until the owner has resent it.
- **A key decrypts up to a week of recorded cells, and stays on a device until they have expired.** Deleting a text does not erase it, but leaving does, for an owner once the closing has started.
  A seized device also reads later texts until it is revoked or removed.
- **The owner is trusted.** It can show different members to each member, or pass keys to anybody. It cannot forge a text.
- **A restored owner that confirms the members can undo a removal** that it no longer knows of. That member can then also get the keys
  of the time since its removal.
- **Nobody resends an expired text.** Its reader gets a notice. With over three pages of writers in one column, a gateway's alteration can hide a
  writer's latest text until that writer sends another.
- **An announcement can show that its announcer was busy**, if private mail makes it miss a round. Use a dedicated identity.
- **A backlog of mail delays groups**, whose pages take only unused polls, and a flood can make their texts expire. The owner sees from the time of a member's answer what a contact does.

### Keys and epochs

- **Forward secrecy is partial.** For received texts it starts at the conversation's next deletion. The two newest backups
  [decrypt all later mail](../docs/device.md#what-a-backup-can-read), since a restore could not read it otherwise. A deletion leaves a restored client the backup's
  ratchet keys of the cells that it has not decrypted. A deleted message without a receipt stays on its sender's
  device, where its recipient's key decrypts it, for about 3.5 retention periods, and longer while that client is offline. Forward
  secrecy covers neither a contact's first messages, nor the sender and round of any cell. A stolen key also impersonates others to
  its owner.
- **After a restore, a copy or a move to another file system, messages have no forward secrecy until their recipient's first answer.** A moved
  store cannot exclude that a twin has saved a cell, which the recipient must still decrypt after it deletes the other. An Olm key is either erased at
  its first use, which loses that cell, or kept. Only puncturable encryption, which qpost does not use, avoids both. The status reports a copy or move
  (`saved_cell_decrypts_after_a_message_of_a_plain_copy_and_a_deletion`).
- **An invitation's bound on t applies only to a client's first epoch.** It then follows the organizer's signed orders, and its status shows t.
  Otherwise no order could end a stall after shrinkage (`only_a_connected_client_follows_an_order_below_the_threshold_bound_of_its_invitation`).
- **A superseded epoch stays usable** for up to 70 rounds from its statement, and an hour more if its servers set the client's
  clock. A client that is kept from newer epochs is meanwhile protected only by the old t.
- **The [chain](../docs/protocol/chain.md) relies on erasure.** Whoever collects 301 of the 500 keys of an old signer set can forge epochs
  for a client that has not passed that set, and read its recipients. The Byzantine servers and all that missed the handover hold
  at most 299. The rest would have to come from backups or flash storage. A handover that needs
  kept keys has that bound only after the next one, which follows within a few rounds.
- **Delegated keys can be stolen.** An operator grant replaces at most t servers, and a revocation key revokes clients up to its
  limit. To show a client a false revocation instead of a real one, the thief needs t + 1 servers, or 17 of the 32 that the client
  samples. With 20% colluding, that has a probability under 4e-5 per download.
- **A restart can [lower t](../docs/restart.md#the-privacy-threshold)**. Its survey takes the latest state that a server proves, unless
  a majority of its lineage, and more than t, report a later one.
- **The file of an unused restart order is secret.** Its holder and over two thirds of the servers that it lists, if those have kept
  their keys, can lead every client to a network with its threshold.
- **A part of the network that a survey cannot reach can publish a submission that the restart publishes too**, if it was itself
  restarted from the same state (`disconnected_restarts_both_keep_pending_submissions_and_mail_of_the_earlier_needs_its_sender`),
  or resumes with founders that the start certificate has not reached within their pause. Comparing both publications can then link that
  submission to its sender.
- **Some link keys remain for up to a retention period**, instead of 6 to 9 committed rounds
  after their epoch. That affects clients with a pending submission, or with 7 absent or Byzantine members in a committee: up to
  7% of the clients per epoch for a random 20%. Revoking those servers ends it. From 25 servers on, a stall also postpones the
  erasure until rounds resume.
- **Erasure is incomplete.** Files and freed heap memory are overwritten, but flash storage, the stack and swap may keep copies. A
  connection keeps its keys until it ends.

### Availability

In these cases mail is delayed or resent, and none is read wrongly.

**Failures and size**

- **The computation is one failure domain.** Rounds need 334 servers, polls 350 until the next epoch, and reading a mailbox 272, or 292 after a round with wide lanes. If a third are gone
  for good, only a [restart](../docs/restart.md) helps.
- **An [outage](../docs/protocol/quorums.md#outages) uses up the tolerance for other faults, except that of privacy.** With 30% down, 16 servers can stall the
  rounds, and a few that send wrong shares can delay the reading of old mail. An adversary that chooses the 30% can leave too few holders of the
  mailboxes, which needs a restart.
- **Slow servers delay a round if its quorum needs them**, and a late commit delays the next one. A broken path between two
  servers delays their messages until a [relay](../crates/qpost-net/README.md#relays) carries them, within its quota.
- **Disks fail.** Repair needs 172 holders of a row, and there is no background scrub. A server with wrong stored shares is
  accused, and one with a full disk answers nothing.
- **The ledger waits for a restart if half of the members lose their disks** before it has recorded their new
  incarnations, since they may have decided a block that the others lack. Their status says so
  (`ledger_waits_for_a_restart_once_half_of_the_members_are_wiped`).
- **An old copy of a disk counts as a Byzantine voter**, since nothing on it shows its age. Lost disks alone never fork the ledger. A fork
  needs a Byzantine voter, and such voters and the servers that forget a vote of one height must together be a third
  (`server_on_an_old_copy_of_its_disk_repeats_a_vote_that_the_quorum_needs`).
- **If over two thirds of the clocks are ahead at once**, the ledger records that time. Rounds then wait for it, or for a
  [restart](../docs/restart.md), and `server status` and the monitor say so. Servers cannot tell that step from an outage, and using a round twice
  would repeat its pads (`servers_and_the_monitor_report_that_rounds_wait_after_all_clocks_were_ahead`).
- **Nobody reads if the servers' links or processors cannot answer a round's polls within two rounds.** Clients cannot fetch less
  often, since their traffic is fixed. Each reports that its requests go unanswered, and mail stays readable until it expires.
- **A shuffle can take many rounds on slow links**, and clients then read only between shuffles. It fails if a quorum needs an
  uplink that is much slower than declared, and often if it takes 20 rounds or more. Near the round quorum, and after two failed
  attempts, it has several times the usual bytes.
- **A network that has shrunk keeps its dropbox code** until the organizer sets the threshold, and afterwards if a narrower one would not fit the
  budget. With 400 of 500 members, a narrow fetch corrects 59 wrong shares, since a code for 80 takes twice the bytes. More prevent
  reading, which each client reports. If too few members remain to answer in that code, the dropbox takes up to 4 times its budget,
  and 5 times during the re-encoding.
- **Open epochs can fill the ledger.** With over 5,000 clients, whoever keeps every epoch open for weeks makes servers refuse
  submissions until the oldest [close](../docs/protocol/ledger.md#closing).
- **The chain needs its keys.** If 200 of 500 signers lose their disks or refuse to sign before a handover, the network stops
  within 70 rounds, until a restart. While 100 are absent or have just stopped, 125 of the others suffice, and 50 while 150 are.
- **Losses within a day add up**, because of the [membership floor](../docs/protocol/ledger.md#the-membership-floor). At 40% they need a restart.
  Groups that are off for over a day count as gone, so rounds stall if they return only as another 30% stop.
- **The chain is never pruned.** It grows by 26 MB a month at 10% churn an hour. By reporting lost keys, a tenth of the servers
  can add 17 MB a day for each server and client.
- **Without a working rendezvous name, a client whose known servers have all left has nobody to ask.** It says so, and needs `client add-server`
  (`client_returns_through_an_added_server_after_two_turnovers`).
- **A founder that loses all but its identity, and stays away for a retention period, needs a `bootstrap` setting.** It has no address or
  name, and the ledger has forgotten its address (`wiped_server_that_the_ledger_has_forgotten_joins_with_a_bootstrap_setting`).
- **Former servers can strand a new or outdated server.** More than two thirds of an old membership can lead it to a fork. From 70
  rounds after the fork it is idle, and reveals no new share, until its operator deletes `consensus/` and `base-snapshot.bin`.
- **A network suits at most a few thousand servers**, since all pairs exchange messages. It has 65,536 server identifiers, and never
  reuses that of a slot, a revoked server, or one that has not returned since a restart removed a third of the members.

**Attacks on rounds**

- **Byzantine servers can slow every round.** Omissions and false accusations convict nobody, and can force a
  robust attempt, which costs more than the failed ones, and whose leader they can overload. With
  20% of them unconvicted, rounds wait if over 5% more are down.
- **Announced link rates are unverified.** Byzantine servers can be all t [light servers](../docs/protocol/computation.md#attempts). Up to
  half of the servers may be too slow to lead, so 20% lead up to 40% of the attempts, and more if they make honest servers late.
- **A leader or dealer can spoil [preparations](../docs/protocol/round.md#the-preparation).** Once none is left, a shuffle waits up to
  half a round, and then computes its own permutations in 9 more layers.
- **One client or leader can force a correction**, of the cells and again of the polls. That can
  delay all mail by a round. So can more than 50 dealers, since a leader avoids only that many.
- **Invalid submissions can stay pending**, since one that does not decode is rejected only if 433 dealers have a share. One
  client can have about 16 forwarded per round, which force corrections and keep their epoch open for a retention period.
  Searching inconsistent [pieces](../docs/protocol/round.md#2-forward) costs every server up to 1.8 ms per client, committee, open epoch
  and attempt, and another 0.8 s per attempt.
- **Byzantine servers can make senders resend.** Eight members that alter pieces can keep a submission out of 10 commits, while
  other inconsistent pieces use up the budget of those searches.
- **Byzantine servers can delay a new [epoch](../docs/protocol/ledger.md#epochs)** by up to 48 minutes, by using up the rate limit. If t
  key holders withhold submissions meanwhile, and over 13% more are gone, those submissions wait or are resent.
- **A fifth of the servers can delay a [change of k](../docs/protocol/dropbox.md#changes-of-k)** while churn keeps another 10% incomplete.
- **Flooding members occupy memory.** One holds about 25 MB and can fill shared pools of 0.8 GB, and 100 hold about 3.1 GB. That
  is [calculated](cpu-and-memory.md#queue-budgets) from the frame limits of 0.1.0, and omits shares of rows and relayed records. Near the round
  quorum, frame limits and these figures are several times higher.
- **One member can bring in a submission that its committee refused**, for 10 commits, unless its client is revoked or storage is
  full. Below 50 servers that takes 11 - t members.

**Attacks on reading and on clients**

- **Two successive Byzantine leaders can fail a round's polls.** Nobody reads in that round, and nothing is lost. Only t + 1
  attempts would exclude that, and they fit no round. A chosen 20% of the servers lead both
  attempts in up to 7% of the rounds, and more if others are slow. One leader suffices if over t / 4 colluders endorse and do not
  reply, or if an overload leaves no room for a second attempt.
  Other participants can force a retry, of which there is only one after a late commit.
  A leader can also omit 10% of the fetches. If reports differ, an honest leader's
  source of headers is Byzantine at most 2 times in 5.
- **A Byzantine gateway costs its client that round's reading**, and one [pass](../docs/protocol/schedule.md) if it returns junk.
  Only a real poll notices junk, so the client must not react. Any t gateways can all be Byzantine, so a fixed bound on reading would
  need t + 1 per fetch, and as many times the bytes of replies.
  That of a submission costs the client about 40 KB. If the next two fail too, the client resends in the next round.
- **Servers can spoil whole rows**, and so double the cost of polls. Of 450 repliers, 6 do so with wrong shares, and 37 by withholding
  theirs. 37 can also alter replies without a wrong share, which blocks a client's reading until its next canary, a mean of 32 rounds. With 97 they can alter a single
  pair of columns, which takes a mean of 192 rounds to detect. The client then reads half rows for 256 rounds.
- **Servers can send wrong shares of replies.** Of half rows, a gateway corrects 79, or 29 with 100 servers down. Clients that
  [detect an alteration](../docs/protocol/reading.md#altered-replies) change to narrow fetches, which correct 103, or 53 with 100 down, and
  triple the cost of polls. If fewer than 442 shares agree, 6 wrong ones cause that. Servers that alter only wider fetches spoil one in
  33. After a change of t, nothing is corrected until the client has the next epoch.
- **Long fetches share a budget.** Clients that ask for more reduce every other
  client's part to about theirs. A fetch also needs 342 servers that hold every row of its window.
- **Servers can claim that a second copy of a client runs.** With 7 of its committee members, or the gateways of 6 of its last 10
  fetches, they make it hold its mail and warn its user. Each gateway's claim also repeats a cell, so a fifth of the servers can
  take about a fifth of a client's sending rate.
- **Servers can shift a client's clock** by up to an hour, with members of its committee, or of the 16 random key holders that it asks
  after a mismatch. Forward needs 11 of either, and back a majority. The client then skips each round that it has already used.
- **Unauthorized peers can delay clients' handshakes** by 2 ms for each flooding address, and use at most an eighth of a core.
