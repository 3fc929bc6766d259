# L97: an upgraded client stops reading after a superseded reset (open)

**Found by** a model that tested the fix of [L91](bug-l91-readings-of-a-superseded-restart.md) on processes, in two of two runs.

**How it shows.** A client follows a restart under 0.2.0 that resets the mailboxes. After the upgrade, a restart from a later base supersedes that one.
The client then reads nothing, and reports no problem. Its own messages of the superseded restart stay `delivered`, and were not resent during the runs.

**Cause.** A store of 0.2.0 has no record of the first restart, so the client does not undo it. It drops every reading that starts before the reset.

**No fix was tried,** for lack of time. At a new generation, an authentic reading that starts before the stored one proves a superseded reset.

**Test.** `upgraded_client_reads_after_a_restart_supersedes_a_released_reset` is expected to fail. It omits the record instead of using a store of 0.2.0.
