# W853: a cancelled long text counted toward a flood

**Found** by a model that read the code, and confirmed by a directed test.

**Cause.** As many unread cells as the incomplete texts lack do not count as those of files. A cancelled text lacks its parts for good, so up to 18 chunks of a later file counted as text.

**Fix.** A text below the sender's floor lacks no parts. Every cell states that floor, also one with a chunk.

**Test.** `cancelled_text_has_no_missing_parts` failed without the fix.

**Review.** Another model read the change, and found no fault.

**Cost.** None. A flooder that raises its floor is named once 20 of its cells are read.
