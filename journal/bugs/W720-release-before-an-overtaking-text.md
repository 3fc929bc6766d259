# W720: a released text kept its position before a text that had overtaken it

**Found** by seed 331417 of the message model, whose checks were then exempted. A model that reviewed the exemption called it too wide.

**How it showed.** A moved client held a text, and submitted a later one, which was not saved. A second move held that too, and the user released both.
The first cell of the later text arrived after all. It was shown at once, and the earlier text followed it although no gap had been reported.

**Cause.** A release kept the identifier if no later message was in the outbox at that time. One that had been held or cancelled since was overlooked.

**Fix.** A held message records that a later one was queued. Its release then takes a new identifier, and so follows that one.

**Test.** The exemption `omits_held_text` is removed from the model, so its three checks of the order and the exact missing count apply again.
`retracted_header_and_resends_and_late_cells_of_a_moved_client_violate_no_invariant` failed without the fix.

**Cost.** None.

**Review.** Another model found the changed checks of the model, also those of S621 and L725, as strict or stricter.
