# What releases 0.1.0 to 0.3.0 changed

These are their entries as they were published. The [changelog](../CHANGELOG.md#upgrading) has the steps that an upgrade needs today.

## 0.3.0

This release fixes ways to lose mail, and needs a coordinated upgrade.

### Lost mail

- An outage no longer expires mail early or refuses mail. One of 20% of the servers does not overrun the storage budget either.
- A join or order that raises the privacy threshold, and a revocation of many servers, wait until enough servers hold the stored mail.
- Refused submissions use up no message keys, and cells decrypt in any order, whatever the sender's clock did.
- Deleting a conversation or cancelling a message no longer discards, hides or reorders a saved message.
- A message that was saved before its sender's revocation arrives, as does one whose key a plain copy of its sender has repeated.
- A restart continues from the latest state that any server proves, and undoes no revocation. It voids only the rows that too few
  servers hold, `sign` counts all of them, and their senders resend. A majority that kept running joins it, also after a later
  parameter order.
- The search after a mailbox reset finds cells that had waited over 4,096 rounds, and the last cells before a reset of 0.1.0.
- A cancellation no longer removes a conversation from a concurrent backup or listing. `client restore` names the conversations that
  an earlier backup lacks.
- A client repairs a damaged page from a mirror, downloads a damaged public file again, and never replaces a damaged store.
- `send` keeps pasted lines of over 4,095 bytes, and the text of a slow pipe.
- A full mailbox is read although a fifth of the replies are dropped, and a standard mailbox reads a burst of 6,000 cells.
- A message without a receipt is resent without a limit, at doubling intervals from its fourth copy. The outbox has
  `is_receipt_overdue` and `resend_count`.
- A server's fsynced data survives a garbled page and a failed fsync, and a zeroed consensus log makes it abstain.
- From 50 servers on, a saved message survives 10 Byzantine members of its committee, instead of 4 to 8.
- The ledger's size limits no longer drop saved submissions. At the limit, servers refuse new ones.
- Servers save no submission in an epoch whose keys are lost, as after a restart from backups.
- A server or client waits while a volume of its directory is not mounted, instead of writing to the empty mount point.
- A message survives a restore at both ends, unless it follows a further exchange. A cancelled message no longer hides later ones.
- A server abstains from the ledger for two blocks after each start, unless the others need its vote. Only in that case can a lost
  or old disk cast a second vote.
- A confirmation names the committed cell, so no running copy of a client shows `delivered` for another's.
- After a restart, every mailbox of a client resends its mail and joins again, and clients replace the keys, names and revocations
  that the restart discarded. That includes a restart that 0.2.0 signed.
- At most 6 hours of an outage, or of clocks that are all ahead, count toward retention.
- A recipient's timeouts omit outages, so an outage discards no part of a long message and reorders none.
- A restart during a re-encoding counts a row's holders for each code.
- A volume whose mount point is removed counts as not mounted.
- A refused further mailbox no longer blocks its client's outbox.
- A saved message that its sender has deleted is resent until its receipt, at most twice for lack of one. Such resends keep
  their order, wait for no cancelled message, and it is not safe to go offline until they are delivered.
- A restored client asks its contacts for new keys, sends the partly saved messages of its backup whole, and uses no inbox index again.
- A damaged store whose mirror differs is only read, and a read error at the start no longer leads to writes without the mirror.
- A restored sender's repeat of a renumbered message no longer hides later mail.
- A later restart supersedes one that its survey has not found, including one that 0.2.0 signed, so that the two parts merge. The
  README lists the exceptions as known issues.
- A client that has followed a superseded restart reads the mail that the later restart keeps, also if it followed that under 0.2.0.
- Servers that return after a restart of 0.2.0 and a later one drop their stale rows. If 0.2.0 signed both, they may keep some.
- A join waits while the threshold that it brings exceeds what the remaining keys of an open epoch can reshare.
- After a network's first restart, a client polls its retained mail once more in place of dummies, and so finds mail in rows that a
  restart of 0.2.0 has used again. In a large network it can miss some until the sender resends it.
- Revoked or replaced servers that return after a restart stop serving clients once they reach a restarted server, unless they
  have kept running for over a week.
- A restart without a vote keeps the addresses of the members that it omits, and members dial them until they return or are revoked or replaced.
- The tombstones of cancelled messages are sent again with the next message, which would otherwise wait for them after their expiry.
- A restored client reads a contact's waiting mail although it has deleted that conversation, until rows from after its backup expire.
- The replacement of a working server in a slot waits while repair needs its rows.

### Privacy and security

- A client that may have lost its proxy setting does not connect.
- A restart keeps the parameters that are in effect, and `set-parameters` prints every value that it signs.
- Reading or searching mail no longer delays requests, and a disk that mail fills no longer causes repeated downloads.
- On the page, a double-click or a slow search no longer opens the wrong conversation or sends a draft.
- A block, deletion or cancellation stops a message until 0.02 rounds before it is sent.
- A locked client's files no longer identify it. An erasure that a crash interrupted is completed, and `network passphrase`
  overwrites the old key.
- `revoke --online-keys` and `revoke --operator` also cover keys and slots that a restored directory does not know.
- Mailbox replies authenticate the number of revocations.
- `web --open` keeps the link out of the process list, and a link expires during a suspension.
- `revoke-online` logs its orders in `~/.local/state/qpost`, and a restart whose survey runs there keeps them. Servers that join a
  restarted network repeat their revocations even after a crash, and a survey trusts an unproven state only from more than t servers.
- The next revocation order voids an invitation that `reissue` has replaced. `revoke` needs no target for that.
- A deletion on the page includes a text that is still being queued, and a block covers earlier keys whose mail is in the backlog.
- A client checks revocations with random servers at its start and while mailbox replies are missing. Removing `directory.bin`
  releases no held mail.
- No request waits for the client's disk, and a copy of `identity.key` from before a passphrase change opens no page of the store.
- A revoked client cannot add a further mailbox of its invitation.
- Contacts learn the revocation of a client whose join a restart has discarded, and clients submit online revocations again after a restart,
  including those from before their upgrade or restore.
- Revoked servers count toward no majority of a survey, and a restart with a vote applies unconfirmed revocations.
- A restart order expires for clients and servers that have followed the old network for a week after its survey.
- Undo in the page's editor restores no text of another conversation.
- `search` warns of a changed key, and the holder of a used invitation has its own quotas.
- An outdated operators' sheet no longer replaces a revoked slot.
- `import-members` also imports revoked names that never joined. Sheets skip those, and a new invitation of one gets another identifier.

### Outages

- Rounds resume after a stall of any length, at any membership down to the quorum. A network that oversized frames had stopped
  resumes after the upgrade, and delivers its saved mail.
- Removing absent members no longer multiplies the bytes of a round.
- A server or client works again as soon as its clock is corrected.
- During a stall, dead servers can be replaced, and the order that lowers the threshold resumes delivery. A restart order of any
  size can be submitted.
- A server installs a large snapshot over a slow link, and resumes after bad sectors, a slow fsync and a full disk.
- Idle connections stop neither a server nor the local API.
- Clients accept every valid epoch, and find a new server at a known address. A client starts, and makes backups, on a full disk.
- Older tokens and backups accept the members file of a renewed credential.
- Polls are retried once after a late commit.
- A client's further mailboxes are admitted after its invitation has expired, and a long retention refuses no mail while older
  mail can expire.
- A shuffle that needs many rounds on the declared uplinks commits.
- Overloaded servers stop pulling late messages, and a server with wrong input shares no longer forces a correction in every round.
- A server that misses a few commits or stops gracefully stays a signer, so its return makes up for others that fail.
- A server replaces a newest dropbox segment that it cannot open, survives a limit on threads, and starts from a backup from before
  `server set-address`.
- A refused threshold, capacity or epoch length no longer reaches later parameter orders, and an operator that has vanished no longer keeps t from falling.
- After a restart without a vote, invitations that were valid in the kept state stay valid for 30 days, so that members of discarded
  blocks join again.
- A client asks for the time after a step of its clock, and moves its clock forward only with 70% of its committee.
- A server keeps at most 16 connections of one mailbox open.
- Servers whose links or processors are full commit less often, and keep answering polls.
- The round quorum is never below the commit quorum. That changes it with 40 or 41 members at t = 9, and with 45 or 46 at t = 10.
- Members dial a departed server for at least a retention period of commits, whatever the stalls in it.
- A restart ends the wait after most clocks were ahead, and the monitor and `server status` report that wait.
- A restart order stays valid while rounds commit without a certified epoch, or without enough holders of the rows.
- Servers that have applied a restart without a quorum return to a network that has resumed without it.
- The survey asks former members that no import has confirmed, and they can rescue a restart that has no certificate.
- No order or restart may raise t so far that the client capacity exceeds its limit.
- The organizer reuses the identifiers of expired server invitations once all 65,536 are assigned.
- A client no longer panics on a recipient that joined under a capacity that it has yet to learn.
- A longer retention no longer revives rows that have expired during a stall, which servers with full disks have deleted.
- The survey works while rounds commit and a server is silent, and leaves out the servers of a failed restart.
- A departed key holder can return although its open epoch limits the threshold. It replaces a member, which joins again by itself.
- A returning majority joins a restarted network even if it cannot commit rounds, or returns after the retention period.
- An epoch whose keys are reported lost, or whose holders are revoked, blocks no join.
- Servers join a restarted network that has repeated their parameter order under a lower threshold.
- A running server repairs a damaged chain element when a request needs it.

### Wrong answers

- `network status` and `server status` report refused clients, missing rows and absent polls.
- After a failed fsync, a command reports what happened, or that the outcome is unknown.
- An import refuses an unclosed quote, and a name that differs from an invited one only in spaces. If its output fails, it uses up no name.
- Tabs no longer overwrite or repeat a draft. A draft keeps its recipients, and Cancel stops all copies.
- `inbox --follow` prints mail that arrived during a block, and a revoked device refuses texts everywhere.
- `missing_count` omits cancelled and read messages, a new client reports no expired mail, and cancelling loses no receipt.
- A byte order mark is no part of a passphrase, and `client passphrase` keeps linked copies of `identity.key`.
- Saved messages of 0.1.0 count as undelivered, `cancel` on a restored client says that a message of its backup may arrive, and
  `send --wait` fails on a revoked device.
- During the search after an overflow, the count of expired cells is a range.
- A command whose output directory cannot be synced leaves no output file, and the page refuses an overlong search text.
- A message to a blocked or revoked contact is marked as unconfirmed, and `send --wait read` fails for it.
- With a held message, neither the page nor `client status` says that it is safe to go offline.
- The page keeps a conversation open if its text is refused.
- An interrupted `invite-clients` or `invite-operators` repeats its tokens at the next import, renewed if they expire soon, and `import-members` adopts the key with
  which a slot has joined.
- The monitor finds a moved server before the next epoch, and `server status` names a missing bootstrap server.
- A client that joins after a reset of the mailboxes searches no earlier rows, unless 0.2.0 made the reset, or its invitation
  precedes an earlier restart without a vote.
- The shrinkage alert names an operator whose servers keep the threshold from falling, and no order that cannot end a stall.
- The monitor warns if too few servers hold the older rows.
- The page's list of conversations stays current on a full disk.
- A block or approval no longer reports a failure after it was stored.
- The estimated time to stay online includes resends of deleted messages.

### Breaking changes and costs

| change | what to do |
|---|---|
| This release and earlier ones refuse to connect, and no directory or new backup can go back. | Upgrade all servers and clients together. |
| A client that was restored without a proxy, whose store was removed, or that an earlier release created but never opened, does not run. | Pass `--socks5 ADDRESS` or `--no-proxy` once, also in scripts that restore. |
| A client needs twice the space of its store, and 4 MiB more with a passphrase. | Free that space. |
| A recipient keeps old ratchet keys until the next deletion in that conversation. | Delete a conversation to erase them. |
| `send NAME -` reads standard input. With another text argument, `send` waits for a pipeline's producer, and refuses if it writes. | Pass only one text. |
| `send --wait delivered` waits for the whole outbox. | To wait for one message, poll `outbox --json`. |
| The file of a new passphrase must have one line. An existing passphrase from a longer file is only its first line. | Change such a passphrase. |
| Messages that arrive during a block get new inbox indices when it ends. | Nothing, if a script polls with `start_index`. After ending a block that began under 0.2.0, list from 0 once. |
| After a restore or the removal of the store, inbox indices and outbox identifiers continue from the Unix time in milliseconds. | Keep them in 64 bits. |
| The API answers 404 for an unknown contact's conversation, and 409 for a text on a revoked device. | Handle both. |
| A new server is helping only after its repair. | Allow for that in scripts that wait for it. |
| After an order that lowers the threshold, `set-parameters` refuses to guess whether it is in effect. | Run `import-members`, or repeat `--min-threshold`. |
| `network submit` fails if one operator's servers keep the threshold above the order's. | Follow the shrinkage alert, and submit a new order. |
| The client capacity is at most 13,107 with 10 servers, and 65,536 in any network. | Choose a smaller one. |
| In a dropbox of over 200,000 rows, long fetches cause twice the mean load. | Nothing. Their peak load is unchanged. |
| With 5,000 clients online, a modelled burst of 100 cells takes a median of 358 rounds instead of 113, and one of 400 takes 1,130 instead of 2,045. | Give busy editors several mailboxes. |
| From 25 servers on, committee members store whole uploads: about 3 MB per server and round with 5,000 clients, instead of 0.4. | Nothing. |
| A backup has ratchet keys, which decrypt what each contact sends until the next exchange. | Protect backups with a passphrase, and destroy old ones. |
| `revoke --online-keys` also ends all earlier monitoring credentials. | Sign a new credential afterwards. |
| A file that sets a new passphrase is refused if that starts or ends with a space, or has a carriage return. | Remove those. |
| A mount point in a node's directory gets the marker files `.mount-point` and `.NAME.mount-point`. | Keep them. |
| `client passphrase` adds a key of the store, so an earlier copy of `identity.key` no longer opens it. | Make a new backup or copy after a change. |
| A start with `--socks5` waits for disk space. If it ends before it has stored the proxy, as after a wrong passphrase, the next start does not run. | Pass `--socks5 ADDRESS` or `--no-proxy` once. |
| A client's `reserved-space` takes up to 900 bytes per mailbox of the network's capacity. | Free that space. |
| With 5,000 clients online and over 200,000 rows, the ordinary window holds 20 rounds instead of 24. | Nothing. |
| From 25 servers on, a stall postpones the erasure of link keys until rounds resume. | Nothing. |
| While a shrunken network lacks the members for its dropbox code, the dropbox can take up to 5 times its budget. | Add servers, or leave that space free. |
| At the client's next start, `client passphrase` ends the session of a tab that 0.2.0 opened, that signed in on a full disk or before the latest 64 sessions, or whose browser lacks X25519. | Run `qpost web` again. |
| A restart order expires a week after its survey. | Survey and sign again. |
| At the upgrade of a network that was ever restarted, senders resend their messages without a receipt once. | Nothing. |
| `revoke-online` fails for a name whose clients are all revoked already. | Allow for that in scripts that repeat it. |
| A second person with a stored contact's identifier gets an API identifier that is higher by 2^24. | Take identifiers from the API. |
| On overloaded servers, a silent server or a bad leader delays a step 4 to 16 times as long. | Nothing. |
| `send` refuses a text with NUL characters, as from UTF-32, or UTF-16 without a byte order mark. | Save the text as UTF-8. |
| A deleted, saved message without a receipt stays on the device in a form that its recipient's key decrypts. | Block the contact to erase it. |
| While deleted messages are resent, new messages to that contact wait. | Nothing. |

### Upgrading from 0.2.0

1. At an announced time, volunteers stop their servers, replace the binary and start them again. The ledger converts itself once over two thirds
   have upgraded, or with a restart order.
2. Users stop their clients cleanly, replace the binary, start them again, and make a new backup after a round online. Only such a backup
   asks contacts for new keys when it is restored. A client needs free space for a second copy of its store, and for `reserved-space`.
   One that was restored without a proxy, or never opened, needs `--socks5 ADDRESS` or `--no-proxy` once.
3. The organizer signs a new monitoring credential, so that older backups accept its members file. A survey for a restart must be taken again.
4. If a restart has discarded the join of a client that is revoked, the organizer repeats that revocation.

A network of 0.1.0 can upgrade directly, with its steps.

### Changed formats

| format | 0.2.0 | 0.3.0 | the old version is |
|---|---|---|---|
| Wire protocol | 2 | 3 | refused |
| Tokens: surveys | 3 | 4 | refused |
| Tokens: survey requests | 2 | 3 | read |
| Tokens: orders | 3 | 4 | read |
| Tokens: members files | 3 | 4 | read |
| Tokens: monitoring credentials and revocation keys | 2 | 3 | read |
| Organizer: registry | 3 | 4 | read |
| Online machine: `online-revocations/` | | 1 | |
| Ledger: snapshots | 9 | 10 | read |
| Ledger: blocks and write-ahead log | 1 | 1, with padded records and `wal-length` | read |
| Server: `poll-endorsement` | 1 | 2 | read |
| Server: `identity.key` of a slot | 2 | 3 | read |
| Server: `dropbox-generation.bin`, `adjacent-rows`, `parameter-order.bin`, `revocation-orders.bin` and `ledger-replacement.bin` | | 1 | |
| Client: `identity.key` and `requests.state` | 2 and 1 | the same, padded | converted |
| Client: store | 3 | 3, with further tables and mirrors | converted |
| Client: `epoch.bin` | 2 | 2, with an appended field | read |
| Client: `threshold.bin`, `restart.bin` and `online-revocations.bin` | | new | |

## 0.2.0

This release closes two privacy leaks of 0.1.0, and needs a coordinated upgrade.

### Privacy

- What a client fetches no longer depends on its mail. In 0.1.0, one server with colluding clients could link senders to recipients
  by the columns that a fetch named.
- Every cell is published, real or dummy. In 0.1.0, the public row count followed the number of real cells.
- Only contacts that the user has written to or accepted get receipts, at times that do not depend on other outgoing mail. In 0.1.0,
  any client could probe any other.
- A client's requests no longer wait for work on its mail, and continue on a full disk.

### Delivery

- No 20% of the servers can fake `delivered`, and a sender learns of a delivery after any absence.
- Mail is read although 20% of the servers alter their replies, and saved mail survives churn while 20% withhold it.
- [Losing a saved message](../docs/threat-model.md#loss-of-mail) usually takes 9 members of its committee instead of 5.
- Rounds wait only for quorums, give slow servers less work, and route around broken connections. A false accusation excludes nobody.
- Senders spread their resends, so a burst does not repeat.
- Mail for a revoked device is held, a revoked device refuses new texts, and the user is told of both.

### Reporters and editors

- A busy client can have several mailboxes, which multiply its rates of sending and reading.
- Short messages share a cell, and a long message no longer delays other recipients.
- The commands `cancel`, `search`, `send --also`, `inbox --from`, `contacts --block` and `client profile` are new.
- The client shows messages' times, sending progress, data use, and when waiting mail expires.
- `client init` finds the invitation in an email or a spreadsheet row.
- The page keeps drafts, reconnects to a restarted client, and marks only messages that were on the screen as read.
- A client works at 16 kbit/s and through a slow proxy, and resumes after a full disk or a change of its clock. It reports a
  link that is too slow, a wrong clock and a second running copy. Reading the inbox needs no write access.
- A damaged database page is an error, and no longer discards the last transaction after a crash.

### Organizers

- With a grant from `network invite-operator` or `invite-operators`, an operator replaces and moves its servers by itself.
- `network revoke` takes several targets and whole operators, and repeats unconfirmed revocations. `authorize-revoker` makes an
  online key that can only revoke clients. The organizer's key can have a passphrase.
- `network list` shows who has joined, and `import-members` updates an old copy of the organizer's directory.
- Importing a sheet again adds only its new rows, and keeps their columns.
- The network's status lists stopped servers with their operators, warns of shrinkage, and keeps its history.
- `network restart sign` refuses a threshold that one operator exceeds alone, unless `--trust-large-operators` is given.
- The order that lowers the threshold also works after quick departures.
- The storage budget shortens retention, to 7 days at the least, before submissions are refused.

### Volunteers

- `plan` predicts the busiest server's traffic, and `server status --json` shows which servers each round waited for.
- Repair yields to rounds, spreads its traffic evenly, and spares slow links.
- A server whose consensus log is damaged abstains instead of voting twice.
- A server listens on IPv6 if its address needs that.
- `server init`, like `client init` and `network create`, refuses a directory whose key alone is missing.

### Breaking changes

| change | what to do |
|---|---|
| This release and 0.1.0 refuse to connect, and no directory can go back to 0.1.0. | Upgrade all servers and clients together. |
| Servers' storage and traffic follow the online clients instead of the mail, and are higher. Clients use more data too. | Check `qpost plan`, and set the budget as in step 4 below. |
| Reading takes a round longer, and a client with one mailbox reads a backlog slowly. | Run `client profile long`, which servers see, or invite it again with `--mailboxes`. |
| A message becomes `read` only once its recipient has accepted the sender, so `send --wait read` waits for that. | The recipient replies or runs `contacts NAME --accept`. Otherwise use `--wait delivered`. |
| It is safe to go offline only at `delivered`. A sender that leaves earlier gets the outcome on its return. | In scripts, replace `--wait saved` with `--wait delivered`, and `unsent_message_count` with `undelivered_message_count`. |
| No message becomes `expired`. One without an answer stays `delivered`, is marked as unconfirmed, and is resent if its recipient answers without confirming it. | In scripts, test `is_unconfirmed`. |
| `send` refuses a text argument beside a text on standard input, which it used to drop. | Pass one of them, or add `< /dev/null`. |
| `client run --socks5` is remembered. | Pass `--no-proxy` to connect directly again. |
| The local API refuses unknown fields. | Remove them from requests. |
| `plan --json` has one `cost` instead of two loads. | Choose the load with `--online-fraction` and `--extra-mailboxes`. |
| `network found --min-columns` is gone, since the dropbox always has 12 columns. | Remove it. It is still accepted, and ignored. |
| `network create` asks for a passphrase on a terminal, and takes one from `QPOST_PASSPHRASE`. | Pass `--no-passphrase` for a key without one. |
| Look-alike and invisible names are refused. | Correct them in the sheet before importing it. |
| Monitoring credentials, including earlier ones, can list the clients' names. | Give them only to people who may see the names. |
| A server is a member only while others can connect to it. | Open its port. |
| Logs have no colors, and logs and JSON output escape terminal controls. | Update scripts that match the raw bytes. |

### Upgrading

1. The organizer announces a time. At that time, volunteers stop their servers, replace the binary and start them again. A server needs free
   space for a second copy of its dropbox. Rounds resume once about three quarters have upgraded, and the others can follow later. A server
   that upgrades while 0.1.0 still commits rounds leaves the membership until then, and does not count toward that quorum.
2. The servers convert the dropbox by themselves, and then delete the old one. `qpost server status` shows the rows left. Waiting mail can be read once its
   rows are converted, and keeps its expiry date.
3. Users stop their clients cleanly, replace the binary and start them again. All read, delivered, saved and queued mail is kept.
4. An upgraded network keeps its storage budget, by default 32 GiB. The organizer sets the one that `qpost plan`
   shows for its size and `--round-seconds`, with `network set-parameters --storage-budget-bytes`. A smaller one can refuse submissions, and a larger one costs more repair traffic.

The organizer's directory, backups, unused invitations and signed orders stay valid. A restored client asks its user to accept
each sender that it has never written to. A survey for a restart must be taken again, and
so must a saved transcript of the linking test.

### Format versions

Formats that are not listed are those of 0.1.0.

| format | 0.1.0 | now | the old version is |
|---|---|---|---|
| Wire protocol | 1 | 2 | refused |
| End-to-end payload | no version | 2 | read |
| Tokens: client invitations, orders and members files | 2 | 3 | read |
| Tokens: surveys | 2 | 3 | refused |
| Tokens: operator grants and online keys | | 2 | |
| Organizer: key and registry | 2 | 3 | read |
| Monitor: history | | 1 | |
| Server: results | 2 | 3 | read |
| Server: `delegation.bin` and `poll-endorsement` | | 1 | |
| Ledger: snapshots | 8 | 9 | read |
| Ledger: blocks and write-ahead log | 1 | 1, with further kinds of record | read |
| Dropbox: segments | 1 | 2 | converted |
| Dropbox: repair cache | 1 | 3 | rebuilt |
| Client: `identity.key` | 2 | 2, followed by any further mailboxes | read |
| Client: `directory-recent.bin` and `requests.state` | | 1 | |
| Client: store | 3 | 3, with further tables | read, and its polling state converted |
| Lab: records | 2 | 3 | refused |
| Lab: transcripts of the linking test | 1 | 2 | refused |

## 0.1.0

The first version.

- **Routing:** entry committees of 15, and a verified shuffle and delivery among all servers with a threshold of 20%.
- **Reading:** secret-shared mailboxes, an erasure-coded dropbox with repair and re-encoding, private polls, and index pages.
- **Membership:** a BFT ledger, joins and departures, the exclusion of Byzantine servers, the organizer's restart, and a chain of
  erasable keys that proves the current epoch.
- **Client:** end-to-end encryption with a Double Ratchet, order and receipts, cover cells, an encrypted store, backups,
  SOCKS5, a local API and a web page.
- **Operations:** commands for organizers and volunteers, monitoring, Prometheus metrics, and local networks.
- **Lab:** workloads, fault injection, a seeded simulation, the promise checker and the linking test.

### Format versions

This version reads only the versions below. Peers with different protocol versions refuse to connect.

| format | version |
|---|---|
| Wire protocol | 1 |
| End-to-end envelope | 2 |
| Tokens, and the organizer's files | 2 |
| Server: identity, keys, chain, submissions and results | 2 |
| Server: status and traffic log | 1 |
| Ledger: snapshots | 8 |
| Ledger: blocks and write-ahead log | 1 |
| Dropbox: segments, index and repair cache | 1 |
| Client: identity and epoch | 2 |
| Client: store | 3 |
| Client: directory, conversation keys and backups | 1 |
| Local API | `/v1` |
| `localnet.json` | 1 |
| Lab: records | 2 |
| Lab: transcripts of the linking test | 1 |
