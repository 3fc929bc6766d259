# Replaced invitations and monitoring credentials stay valid (open)

**Found.** The manual stated both. The organizer also never reuses a server id (H16).

**Cause.** Signing is offline, and no order tells the ledger of a replaced token.

**Fix.** None was attempted.

**Tests.** The expected failures `reissue_voids_the_earlier_invitation`, `monitoring_credential_can_be_revoked` and
`expired_server_ids_are_reused`.
