# L710: a member that had blocked the owner was not told of its revocation

**Found** by a model that read the code. The notice of loss came only once the member's last key had expired.

**Cause.** One flag stood for a blocked and for a lost owner, and the notice needed its change.

**Fix.** The group stores both.

**Test.** `member_that_has_blocked_the_owner_is_told_once_that_is_lost`.

**Cost.** None.
