# W896: after the restart of a split, the monitor describes the abandoned part

**Found by** a model that tested the fix of [H910](H910-split-with-two-committing-parts.md) on processes. It is not fixed, and no fix was tried.

**How it showed.** A restart continued 11 of 16 servers, which delivered mail. For at least 45 rounds, `network status` said that the network delivers none. Without its members file, it was right.

**Cause.** That file had the epoch of the other 5. They are fenced, but their reports do not say so, and the monitor asks further servers only if at most 2t + 1 answer or the certificate has expired.

**Not tried.** Asking the bootstrap servers and the rendezvous names whenever the reports show a stall.

**Test.** `monitor_with_the_members_file_of_a_fenced_part_follows_the_restart` is expected to fail.
