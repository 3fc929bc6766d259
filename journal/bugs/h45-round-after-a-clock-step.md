# H45: a client skipped the round after a step of its clock

**Found by** a model, with the lab's scenario `clock-steps`.

**Cause.** A client kept its offset until the next answer of its committee, and meanwhile derived its round, its send time and its
traffic reports from the stepped clock.

**Fix.** The round loop compares the device's clock with the monotonic one. After a step of over a tenth of a round, and over a
second, it first asks its committee for the time. A suspension counts as a step.

In two of six seeds the client had then sent its requests, but did not report them. Its traffic meter started a round late after a
correction, and after a start with a stale offset. It now starts in the corrected round.

**Test.** `client_skips_no_round_after_that_of_a_clock_step`.

**Cost.** Two requests for the status per step. A submission whose acknowledgements are under way is resent.
