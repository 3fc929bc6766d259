# L12: one running copy takes the other's delivery for its own

**Found by** a model's review, and shown on processes by a model that tested release 0.2.0. It is partly fixed.

**Cause.** A confirmation names a round, not a cell. Copies that reach disjoint committees and gateways get no notice of each other.

**Fix.** Every gateway is a key holder, and gets its part from each committee. If two parts have valid MACs and different nonces, it
sends the existing notice to the client that has fetched from it. No server can forge that evidence, and no byte is added.
`copies_that_reach_disjoint_servers_show_only_their_own_deliveries` failed before.

**Open.** A copy whose gateway fails, lacks a part or withholds the notice still trusts the confirmation.

| option | verdict on paper |
|---|---|
| Trust only a round whose own fetch was answered | The fetch and the cell can come from different copies, and a sender would no longer learn of a delivery after an absence. |
| Find the cell's own tag in the index pages | It takes at least 12 polls per cell, and two copies' cells to one recipient have the same tag. |
| Confirm the nonce of the committed sharing | Exact, and the one to build. Every server that announces a commit must learn the corrected nonces, the commit and the ledger must record them, and each confirmation must list up to 32. |

**Test.** `message_is_resent_after_the_commit_of_a_copy_that_no_gateway_reports` is expected to fail.
