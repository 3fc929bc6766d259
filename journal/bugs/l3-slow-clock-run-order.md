# L3: a slow clock made a delivered message undecryptable

**Found by** two models that tested release 0.2.0. The sender started with a clock over an hour slow, and its earlier message was lost.

**Cause.** The new run got a lower `run_round`, so the recipient decrypted it first. Its refused cells had skipped over 40 keys.

**Fix.** `run_round` rises with every run. A client whose clock error is too large to correct sends only dummies, so no payload states
a wrong round. Resend timeouts and gaps use the earlier of the device's and the committee's round. The
[fix of L2](l2-refusals-use-keys.md) also makes the order of decryption irrelevant.

**Test.** `run_with_a_slow_clock_sorts_after_the_previous_run`.

**Cost.** A clock that is wrong by between 3,610 s and an hour plus a round no longer sends mail.
