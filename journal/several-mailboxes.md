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
