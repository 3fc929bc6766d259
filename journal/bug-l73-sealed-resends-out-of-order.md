# L73: resends of deleted messages can be shown out of order (open)

**Found by** a model that tested the fix of [L43](bug-l43-restart-and-resends.md) on processes. Before that fix, these messages were lost.

**How it shows.** A sender with 4 mailboxes resent deleted messages. In 4 of 5 pairs, some were reported as missing and then shown late. A
later message can also stay `delivered` until its timeout, because the late one replaces its receipt.

**Cause.** Deleted messages do not hold the sender's floor, so the recipient takes each gap among them for final. The cells of one round are
in random rows.

**No fix was built.** The resends could hold the floor while they are in progress. They do not count toward "safe to go offline", so a sender
that left meanwhile would then hide a later, delivered message for a retention period. Both rules must change together, and there was no time
to test that.

**Test.** `sealed_resends_are_shown_in_order_although_their_rows_are_reversed` is expected to fail.
