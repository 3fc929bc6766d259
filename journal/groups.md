# Groups and announcements

A model designed and built this, and another model reviewed the design and the code. The [rules](../docs/protocol/groups.md) have the current figures.

## How a text reaches its members

A client sends one cell a round. As pairwise copies, a text to 200 members takes 200 rounds, and an announcement to 2,000 takes 33 hours.

| option | for | against |
|---|---|---|
| Pairwise copies | No new rule | The rounds above |
| A shared mailbox for each group | One poll per text | Servers would see which mailbox a client fetches, or need a further private retrieval. |
| **Members read each writer's entries in the sender table** | Servers do not change, and only dummies become real polls. | A member polls the pages of all writers all the time, which limits them to 50. |

The first two were rejected on paper.

## How keys are distributed

| option | for | against |
|---|---|---|
| A key tree | Few cells for a removal | Its updates must be read in order, by members that are absent for days, and they expire. |
| A key of each writer | No owner | A removal costs each of 50 writers 200 cells. |
| Changes as ordered messages of the owner | Reuses the message layer | A restored member or a lost row leaves a wrong state that no later message repairs. |
| **Snapshots of the whole state, from one owner** | Idempotent, so every failure is repaired by sending it again | A change costs the owner one round per member, and the group stops with its owner. |

An admission has no signing key. Adding one would have excluded every existing client until its re-invitation, so a writer signs with the
scalar of its X25519 link key.

## What the model test found

Five clients run under seeded loss, stalls, absences, rollbacks, restores and revocations. Each of 12 rules has a seed that fails without it.
The first version failed in three ways:

- After a rollback, a reader showed a later text before the resent one, because the writer's floor had passed it. Writers now lower their floors, and
  send nothing until they know which rows are lost.
- A newcomer reported a gap for an epoch in which nothing was delivered. A cell now names only an earlier epoch that has a delivered message.
- A removed writer whose notice was in a lost row was never told, and saw its texts as delivered. The owner now keeps that delivery until it expires.

The model excused the texts of a writer that was removed and added again. The lab's checker did not, and found in 2 of 60 seeds that such a writer, if it had
missed the notice of its removal, showed a rejected text as delivered. Its new snapshot now states the earlier removal, and the excuse is gone.

A model that tested the commands as a user found three more silent losses. A closing replaced the pending snapshots of the last epoch, so nobody could
read its texts. A member that the owner had blocked was never told. The 65th epoch displaced a key that an absent member still needed.

A client declines without an answer, so `group add` cannot tell it from one whose answer is late. Starting a new membership for each such client made
5 of 400 seeds fail, mostly by lost texts. The command therefore only says how to invite it again.

## Revocations and absences on real processes

With 10 servers and rounds of 2 s, one run each passed for a file whose recipient or sender is revoked, and for a group whose member or owner is, also while the
owner is absent.

A member was absent for 2,896 rounds of 0.5 s, in which 20 announcements and 20 texts were sent. On a saturated machine most fetches got no reply, also those of
an online member. The absent one had fetched 10 announcements about 2,600 rounds after its return, and had shown none when the run was stopped. The online one
had all 20. That neither shows a loss nor a catch-up, and must be repeated on an idle machine.

## Second readings

A gateway can alter a page unnoticed, which would hide a text silently. Reading every page twice in full doubles the polls, and by calculation
delays 5.5% of the announcements to 7 rounds, since the last lines of a page then compete with the next page. Overlapping readings confirm most
lines for free, and the announcer repeats a cell in the last two lines.

## Tuning

`qpost-lab model-reading --seed 1 --cells 1`, with 500 servers and 5,000 clients, 401 trials. Each entry is the median and the 95th percentile in rounds.

| order of a column's pages | text, 50 writers and 1 announcer | announcement, 3 announcers and 50 writers |
|---|---|---|
| **By age, four times for announcers** | 11, 42 | 6, 12 |
| Half the cube of the age for announcers | 11, 47 | 6, 9 |
| The same, without second readings | 11, 46 | 6, 9 |
| The same, with fewer second readings, by the mean of the age and the unread lines | 10, 48 | 6, 8 |

No order changes much, because the limit is throughput: the fullest columns have more pages than a member can poll in the 18 rounds of one page.

## The rules in detail

This describes commit e3cc622f.

### Groups and announcements

A text to a group is sent once, whatever the number of members. Its cells have the address of a dummy. Members find them in the writer's
entries of the [sender table](../docs/protocol/sender-table.md), and fetch them with polls that would otherwise be dummies. No request depends on a group, and
servers have no code for one. Announcements work in the same way under a public key.

The rules are a [state machine without I/O](../crates/qpost-messaging/src/groups/mod.rs), and the
[scan](../crates/qpost-client/src/polling/group_scan.rs) chooses the pages. The journal has the reasons.

| limit | value |
|---|---|
| Members and writers, besides the owner | 200 and 50 |
| Announcers | 3 |
| Kept epochs | 64. A member that has unread cells at that limit gets a notice. |
| Kept invitations | 32 of one owner, and 128 in all |
| Content | Texts of up to 64 KiB, and no files |

### A cell

| part | content |
|---|---|
| Tag and mask of its entry | PRFs of the epoch's key, the writer and the submission round |
| Ciphertext | ChaCha20-Poly1305 under the epoch's key and a random nonce |
| Plaintext | A signature, the start of the writer's messages in this epoch, and a [payload](../docs/protocol/messages.md) of parts |

The signature is Ed25519 under the scalar of the writer's admitted link key, as in XEdDSA. It covers the epoch, the writer, the submission round
and the content, so a member can neither forge nor replay another's cell. Only a client's first mailbox writes.

Each writer's texts are ordered, split and resent like [messages](../docs/protocol/messages.md), and a gap is reported. Texts of different writers have no
common order. There are no receipts: `delivered` is the last state.

### Epochs and snapshots

The owner alone changes the members. Each change starts an *epoch* with a new random key. The owner then sends each member a *snapshot* in
one ordinary cell of their ratchet: the name, the members, and the keys of the member's own epochs that still have retained cells. A snapshot
replaces all earlier ones, so loss, repetition and order do not matter. The first one is the invitation. A removed client gets one without a key, which shows it whether it has missed one.

| rule | reason |
|---|---|
| The owner sends the first snapshot to itself. | A restored owner learns each epoch that a member knows. |
| After a removal, the snapshots of present and former writers precede other mail. Other snapshots get every second round, and those without mail. | Until its snapshot is delivered, a writer uses the old key. |
| Writers precede newcomers. | A newcomer reads everything from its acceptance on. |
| A snapshot is resent after a failed cell, a restart that loses its row, a session request, or a member's report of an undecryptable cell. | A restored member needs it again. |
| An epoch lasts for the shortest retention, 7 days by default. It is renewed after half of that, and writers switch after three quarters. | A snapshot that has expired unread cannot leave a writer with an old key. |
| A member answers only after the user has accepted, and only in the owner's [receipt slot](../docs/protocol/end-to-end.md#what-a-cell-carries). | An invitation does not reveal presence or load. |
| The owner removes a member that has left, or is revoked, replaced or blocked. A blocked writer is told once it is unblocked. | No cell may be sent to it. |
| The epoch that closes a group waits until all earlier snapshots are delivered. | The members can read the last texts. |

A key is erased once its epoch's cells have expired, or when the user leaves. Until the user leaves, an owner can add a removed member again without
a new acceptance, and gets its answer.

### The writer

A text stays `queued` while any of these holds:

- The latest mailbox reply is old, or a cell of the owner that was delivered before the text was written is unread. It may be a removal.
- A cell of the owner was undecryptable, and no later snapshot has arrived.
- The epoch has ended, or a member is revoked, and the owner has not started a new epoch.
- The client has not learned which rows a restart has lost, or has not downloaded the whole directory.

At a change of epoch, the writer repeats every message that is not delivered under the new key. A newcomer thus never waits for a part that it
cannot decrypt, and reports no gap for earlier messages. Members reject a removed writer's cells from the first row of the removing epoch. That
writer's client shows such texts as held, and repeats them if it is added again. A restart that loses a text's row causes a resend, unless the user has deleted the text.

A restored owner changes nothing until it has read its own snapshots. If they have expired or are undecryptable, the user must confirm the members.

### The reader

A member marks each new line of each writer as unread, and polls the pages with the oldest unread lines first. A page has the entries of
several senders for 18 lines. After an absence it uses the long pages of its windows. A named cell joins the ordinary backlog.

- **A page only replaces a dummy whose partner is no other poll of the backlog**, so it delays no mail. A flood of mail can therefore starve a group until its
  lines expire, which the client reports. In one pass of four, a page of an announcer
  that is overdue by 8 lines may displace a poll, so that no flood stops the announcements.
- **A line needs two equal readings**, because a gateway can alter a page unnoticed. Readings of a growing page overlap, so most lines need no
  further poll. With over three pages in a column, second readings are skipped until a gap or a difference makes them urgent.
- **The last two lines of an announcer's page are read once.** The announcer repeats a cell that may be in them.
- **A line or a cell that expires unread, or a restart that loses rows, gives the group a notice** that messages may be missing.

### Announcements

The organizer's order names the announcers. It is a permanent statement, and each epoch certifies the latest 8 lists with the
line from which each applies. The key of a list is a hash of the network and the list's version. A new client reads those of half the shortest retention before its first
reply, 3.5 days by default.

Anybody can thus recognize and read an announcement's cells. They precede all other mail of their announcer, and their content does not
depend on it. But if work on private mail makes the client miss a round's deadline, the announcement visibly moves to the next round. An announcer
should therefore use an identity that has no other mail.

### Rounds until a text is read

The [reading model](../docs/protocol/schedule.md#rounds-until-mail-is-read) counts from the round of the submission, and loses 1% of the replies. Each entry is the median, the
95th percentile and the maximum.

```sh
qpost-lab model-reading --seed 1 --servers 200 --clients 2000 --trials 2001 --cells 1 --announcers 1 --group-writers 50 --kind group
```

| one cell | 200 servers, 2,000 clients | 500 servers, 5,000 clients |
|---|---|---|
| Announcement, 1 announcer | 4, 5, 7 | 4, 5, 7 |
| The same, 3 announcers | 5, 7, 15 | 5, 7, 23 |
| The same, 1 announcer, for a member of a group with 50 writers | 6, 9, 11 | 6, 11, 38 |
| Group with 3 writers, and 1 announcer | 5, 9, 17 | 5, 10, 60 |
| The same, 50 writers | 9, 17, 40 | 11, 37, 60 |

The long tails are cells whose rows have left the newest part of the window by the time that their page is read. After 3 days, a member of the larger network
reads 30 texts in a median of 19 rounds with 3 writers, and 198 with 50.

Two runs of real processes on one shared machine of 32 cores count from the queueing. Each had 2,000 mailboxes and one announcer.

| `qpost-lab run` | reads | rounds |
|---|---|---|
| 60 servers, all clients online, rounds of 25 s: announcements | 3,998 | 5, 5, 13 |
| 10 servers, 195 clients online, rounds of 7 s: a group with 50 writers | 1,450 | 10, 22, 32 |
| The same run: announcements | 1,164 | 5, 9, 17 |
