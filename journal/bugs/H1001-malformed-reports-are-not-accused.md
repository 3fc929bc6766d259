# H1001: a server that sends malformed reports and manifests is never excluded

**Found** when `servers_that_corrupt_every_message_are_excluded_alone` ended with 20 participants instead of 18. It is open, and 0.5.0 behaves alike.

**Cause.** The test flips bits in the fourth byte from the end of every message. A report had gained a fourth boolean at its end, so the corrupted one no longer parsed. Its sender
then held no input, never dealt, and gave nobody a wrong share to accuse it of. All mail was delivered, but such a server failed each attempt that it led.

**Change.** A report ends with its preparations, so the test's servers deal wrong shares again, and are excluded. That restores the test's scenario, and fixes nothing else.

**What remains.** A malformed manifest is evidence to every receiver, and a malformed report to its leader. Neither causes an accusation. The cost is that of a leader that stays silent.
