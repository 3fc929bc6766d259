# Mailboxes only for admitted clients: built, and reverted

A model built and measured this, and another reviewed it. Commit bbcf9d5e has the code and its tests. It was reverted because it let one Byzantine server lose a
message. The cost of a round therefore still follows the capacity.

## The problem

Servers store and reshare 1,254 sums for every identifier below the capacity. A network with 5,000 invitations and 25 clients pays for 4,975 empty mailboxes.

| option | result |
|---|---|
| Mailboxes up to the highest admitted identifier | Rejected. One accepted invitation with a high identifier restores the cost. |
| Dense indices that the ledger assigns, and that senders address | Rejected. Nothing authenticates the order of a client's directory, and a restart reassigns indices. A wrong index delivers to another client. |
| **The same addresses, and mailboxes only for the ledger's directory** | Built. No client changes. Stored mailboxes are converted locally by the next commit. |

## What was built

The manifest named a length of the directory, and servers refused one below their own. The commit recorded it. Shares were stored in ascending order of identifier. After a restart
that may have discarded joins, every invited identifier had a mailbox, since contacts still write to those.

The delivery chose between the grid of all digits and a *list*, with one lane per mailbox. A list replicates both digits for each group of lanes, and its equation has one term
per high digit. Locating a wrong dealer reshares every term of it, which limits a list to a calculated 650 mailboxes of 5,000 among 500 servers.

The table has the KB that the mean server sent per round, on virtual time, with 25 online clients, of which 23 had random invitations. Each run was made once.

| servers | rounds | capacity 25 | capacity 5,000 | the same, admitted clients only |
|---|---|---|---|---|
| 10 | 8 | 4,423 | Not run | 4,649 |
| 25 | 2 | 1,966 | 58,279 | 2,053 |
| 60 | 8 | 902 | Not run | 957 |

The remaining 4% to 6% are the longer digits of the addresses.

## Why it was reverted

A cell for an identifier without a mailbox is published and confirmed, and reaches nobody. Its sender resends it only after half a retention period. A sender can have such an identifier in two ways:

1. A Byzantine server withholds a client's admission from the ledger, and serves it in a page of the directory. Clients verify only the signatures of a page. That lasts until the client reaches an honest server.
2. A commit quorum enters an attempt without having applied a decided join.

Today such a cell waits in its mailbox until the client is admitted.

## Repairs that were considered

None was built.

| option | assessment |
|---|---|
| t + 1 key holders confirm each page, as after a restart | It closes only the first way. Each join would cost every client 101 connections with 500 servers, so it suits only short directories. |
| The mailbox reply has a digest of the ledger's identifiers, and senders write only to those that have matched | It closes both. First mail to a newcomer waits a round, a partial directory cannot be matched, and a mismatch needs a repair. |
| A submission names the digest of its sender's directory, and waits for a commit that covers it | It closes both, and changes the format of submissions. |
| One shared mailbox for all other identifiers | Rejected. Its reader would learn the senders of mail for others. |
| **One sum for every identifier without a mailbox** | It closes both on the servers alone. At the admission the sum joins the new mailbox. If it is nonzero, that mailbox does not decode, and the client searches the sender table as after an overflow. It adds a calculated 16% to the sums of 25 mailboxes among 5,000 identifiers, and needs a second product with its test and tags. |

The last one is the recommended next step.
