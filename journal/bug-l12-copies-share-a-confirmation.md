# L12: one running copy takes the other's delivery for its own

**Found by** a model's review, and shown on processes by a model that tested release 0.2.0. It is open, and no fix has been built.

**Cause.** A confirmation names a round, not a cell. Copies that reach disjoint committees and gateways get no notice of each other.

| option | verdict on paper |
|---|---|
| Trust only a round whose own fetch was answered | The fetch and the cell can come from different copies, and a sender would no longer learn of a delivery after an absence. |
| Find the cell's own tag in the index pages | It takes at least 12 polls per cell, and two copies' cells to one recipient have the same tag. |
| Confirm the nonce of the committed sharing | Exact, and the one to build. Every server that announces a commit must learn the corrected nonces, the commit and the ledger must record them, and each confirmation must list up to 32. |

**Test.** `message_is_resent_after_the_commit_of_a_copy_that_no_gateway_reports` is expected to fail.
