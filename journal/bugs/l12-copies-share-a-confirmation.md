# L12: one running copy takes the other's delivery for its own

**Found by** a model's review, and shown on processes by a model that tested release 0.2.0.

**Cause.** A confirmation named a round, not a cell. Copies that reach disjoint committees and gateways get no notice of each other.

**First fix.** A gateway that has verified two sharings of a submission tells the client. A copy whose gateway failed, lacked a part
or withheld the notice still trusted the confirmation.

**Fix.** The first element of a sharing's public nonce is the cell's identifier. After the input layer all honest dealers have the same
nonces: named dealers by their digest, and those of a correction because its test now opens the nonces too, or decodes them after a
conflict. They broadcast the identifiers in a Reed-Solomon code, so t wrong symbols change nothing. The commit records them, and each
confirmation lists the latest 32. A client stores the identifier with its mail before it submits, and resends if the committed one
differs. Two copies draw the same identifier with probability 2^-31.

| option | verdict |
|---|---|
| Trust only a round whose own fetch was answered | The fetch and the cell can come from different copies, and a sender would no longer learn of a delivery after an absence. |
| Find the cell's own tag in the index pages | It takes at least 12 polls per cell, and two copies' cells to one recipient have the same tag. |
| Open the unused last element of the body | Built first, and withdrawn. The element is random, but no unmasked part of a valid cell may be opened before the commit. |
| Confirm the nonce of the committed sharing | Chosen. It is public, and no part of the cell. |

**Tests.** `message_is_resent_after_the_commit_of_a_copy_that_no_gateway_reports` and
`copy_whose_cell_is_dropped_shows_no_delivery_although_no_gateway_sees_both` failed before.

On processes, two copies that keep running both hold their mail. A model therefore killed both once they were saved in one round: the
earlier code lost a `delivered` message, and this one did not, in two runs.

**Cost**, calculated for 500 servers and 5,000 clients:

| part | cost |
|---|---|
| Shuffle | One more exchange for each epoch, of 0.14 MB per server |
| Block | 20 KB |
| Mailbox reply | 129 bytes, so 0.65 MB that each server sends and receives per round |
| Ledger state | 1.1 MB |

A mailbox reply still confirms a submission of release 0.2.0 by its round alone. A commit omits the identifiers that exceed its
block, which takes over 30,000 cells, and their senders resend.
