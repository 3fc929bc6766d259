# S13: replaced invitations and monitoring credentials stayed valid

**Found.** The manual stated both. A stolen revocation key also holds such a credential, and so kept listing all names after its revocation.

**Cause.** Signing is offline, and no order told the ledger of a replaced token.

**Fix for invitations.** `reissue` records the earlier key, and every later revocation order has a `RevokeInvitation` for it until it expires.
`revoke` needs no target for that. Whoever has already joined stays admitted. An order is unavoidable, because the servers see nothing of an
offline `reissue`: the servers' state and the joining client's messages are the same with and without it, and in the second case the client must be
admitted. The first test, `reissue_voids_the_earlier_invitation`, submits no order, and is kept as an expected failure.

**Fix for credentials.** Each credential has a signed time of issue, which its queries carry. `revoke --online-keys` ends those before its own
time, and those of earlier releases, which have none. A list of keys was rejected, because an old copy of the directory would miss some.

**A regression, found by a model that tested the fix.** The credentials in order files ended too. After a revocation by a fast clock, an old copy
of the directory could submit no order at all. Those credentials are now exempt, and last their 30 days
(`old_copy_of_the_directory_submits_orders_after_a_revocation_of_online_keys_by_a_fast_clock`). Such a copy still signs a usable monitoring credential
only with a clock that is past the revocation's time, which the error says.

**Tests.** `next_revocation_order_voids_an_invitation_that_reissue_has_replaced` and `monitoring_credential_can_be_revoked`.

**Cost.** After `revoke --online-keys` the monitor needs a new credential. Orders
have token version 4, and a query has 105 more bytes.

**Open (H16).** The organizer never reuses a server id, and `expired_server_ids_are_reused` is expected to fail. The offline directory cannot tell
an expired invitation from a used one without an import, and the ledger keeps each used id for its revocations and for the return of its server.
Reuse would need a new rule for both, and was not attempted. Operator grants reuse their slots.
