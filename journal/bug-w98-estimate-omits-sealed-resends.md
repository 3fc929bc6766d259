# W98: the time to stay online omits resends of deleted messages (open)

**Found by** a model that tested the fix of [L73](bug-l73-sealed-resends-out-of-order.md), which caused it.

**How it shows.** While 20 deleted texts were resent, the estimate for a new message was 3 rounds, and its delivery took 19.
"Safe to go offline" does count those resends.

**Cause.** New mail waits for the sealed resends, but `measure_queue` omits their fragments from `cell_count`.

**No fix was tried,** for lack of time. L73's fix stays, since that bug was worse.

**Test.** `estimate_of_the_queue_includes_sealed_resends` is expected to fail.
