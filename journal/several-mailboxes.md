# Several mailboxes for one client

## Problem

One mailbox reads at most 6 cells per round, so a burst of 600 takes at least 100 rounds. The encoding of a grant cannot change,
because released blocks are replayed to signed hashes.

## Options

Only the chosen designs were built.

| question | option | verdict |
|---|---|---|
| Admission | A new grant with a count | New transactions, directory entries and quotas on every server. |
| | **M ordinary grants** | No server changes. |
| Finding the owner | The lowest identifier with the same keys | With part of the directory, a sender takes another mailbox for the contact. Its pair key is then wrong, and its mail is lost. |
| | **The owner's identifier in place of the message key** | Each admission says what it is. |
| Process | M clients and a merged view | M ratchets per contact, and no order among them. |
| | **M round loops, one worker and one store** | Each mailbox still costs one commit per round. |
| Address | Round robin per recipient | Needs state, and 200 senders of 3 cells would all use the first 3 mailboxes. |
| | **Uniformly random** | The backlog is shared, so an uneven spread costs no time. |

With 12 mailboxes, the simulated burst of 600 is read in 11 rounds. The polls alone need 600 / 72 = 8.3.

## What the first design missed

A cell that was ahead of its predecessors waited only for lower rows. That is enough for one cell per round. The shuffle puts the M
cells of one round in any rows, and the ratchet keeps only 40 skipped keys. A cell from such a sender now waits for all rows
that its commit can have. A test sends 100 cells in one round.

A single mailbox had the same flaw. One commit can hold a sender's cells from before and after a restore, and the later one was read
first if it had the lower row. The workload of seed 825 broke the order under 5 of 80 seeds. The wait now also applies if the cell's stamp
shows that its commit has rounds from before the sender's start.

## The rules in detail

This describes commit e3cc622f.

### Several mailboxes

A client sends one cell and six polls per mailbox and round. A rate that followed the mail would reveal it, so the organizer
declares a busy client's mailboxes in advance:

```sh
qpost network invite-client --dir organizer --name Editor --mailboxes 12 --output invitation.txt
```

The user has one name, fingerprint, inbox and outbox. The count is public. The schedule
page has the [reading times](../docs/protocol/schedule.md#rounds-until-mail-is-read).

To the servers, each mailbox is an ordinary client with its own grant, committee and gateways. The first is the *owner*. A further
one has the owner's invitation, transport and link keys. In place of a message key it has the owner's identifier in 4
little-endian bytes and 28 bytes `0xff`, so it is never a contact.

Each mailbox sends from the one outbox, and polls from one backlog. A cell goes to a random mailbox of its recipient, and is
encrypted between the two owners. Each pair of mailboxes has its own entry key, so the cells of one round have unrelated tags.

### Added mailboxes

The organizer can raise the count of a client that has joined ([ownership.rs](../crates/qpost-protocol/src/ownership.rs)). The request is the owner's
admission. Each new grant has the owner's name and expiry, and the organizer's own key as its invitation key, so a used invitation adds nothing.

The ledger admits such a mailbox at any time while its owner is admitted, and refuses it while the owner is revoked or suspended. The round loop
finds it in the public directory, and starts it without waiting for the mail. Its sums start from zero, so it has the cells of an absence.
