# H147: revoking lost key holders did not let the network grow

**Found by** a model that tested the fix of [H135](h135-epoch-without-keys-blocks-growth.md) on processes, in 6 of 6 runs.

**How it showed.** Two of a restart's five servers were lost. Their epoch stayed open, and the fifteenth member was refused, also after their revocation.

**Cause.** Revoked servers counted as holders of intact keys, so the epoch still limited t although nobody could reshare its submissions.

**Fix.** They do not count. Lost servers that are not revoked may return, so the join still waits for them, for up to a retention period.

**Test.** `open_epoch_does_not_limit_the_threshold_once_too_many_of_its_key_holders_are_revoked` fails without the fix.
