# S858: cancelling a released notice undid a change that can have left

**Found** by a model that reviewed the fix of [L850](L850-cancelled-superseded-lifetime.md), and confirmed by a directed test.

**How it showed.** A backup had an unsent notice of a lifetime, which the original can have sent. The restored client released and then cancelled it. It then had no lifetime, while the contact could have one.

**Cause.** Such a change counted as final only while its notice was held.

**Fix.** Every change from before a restore is final.

**Test.** `released_notice_of_a_backup_is_not_cancellable` failed without the fix.

**Review.** Another model read the change, and found no fault.

**Cost.** The user ends that lifetime with `qpost disappear`, as the error says.
