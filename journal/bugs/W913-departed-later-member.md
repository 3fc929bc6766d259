# W913: a restored owner's addition of a departed member invited nobody

**Found by** a model that tested [W839](W839-request-that-matches-a-backup.md) on processes.

**How it showed.** A member joined after the owner's backup, and left. The restored owner's user added it before the snapshots were read. The command succeeded,
but no invitation followed, and the member left the list.

**Cause.** By the backup's list the request was a first invitation. The original's list made it a repeated one, which nothing recorded, so the old reply `Left` ended it.

**Fix.** Each of the user's queued additions that an adopted list already has is a repeated invitation, as it is without a restore.

**Test.** `restored_owner_invites_a_departed_member_that_its_backup_lacks` failed before. No further tester has tried this fix.
