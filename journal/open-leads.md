# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

- With declared uplinks of 5 Mbit/s and rounds of 2 s, no round committed for over 100 rounds (one run, on a build that kept to the declared rate).
  The simulation does not show it.
- After repeated restores, one pair's messages took 130 rounds (one run, on a build that announced restores).
- With shaped uplinks of 12 Mbit/s and rounds of 2 s, reading took up to 38 rounds after the last change to slow shuffles, and 24 before (three runs).
  The simulation does not show it.
- Before the activation, full disks delete rows without the limit of 6 hours.
- After a long outage, a saved cell that misses the first commit may wait for a whole cycle of the backlog.
- A chain element that is damaged while its server runs is repaired only at its next start.
- With two clocks 0.3 rounds ahead, reading took up to 8.4 rounds, against 3.5 with two servers killed (one run).
- The limit on a slot's replacements does not wait for repair.
- On a full disk, the page's list of conversations goes stale.
- Revoked survivors of a restart get the survey's permit, and count toward the majority that needs no proof.
- The alert "No reading" covers only the latest 4,096 rows.
- Joins raise t whatever the client capacity, so a small network with many mailboxes can exceed the capacity's limit.
- With 13 servers, rounds committed without a certificate after 3 had returned from graceful stops and 4 were paused (one run; seven
  directed attempts did not repeat it). In the same run, 9 live servers committed nothing after 2 had returned as 4 were killed.
- A survey after a rollback with paused servers counted only 3 of 5 survivors (one run).
- Upgraded clients may never store earlier online revocations.
- A late repeat of an interrupted import may print expired tokens.
- An empty mailbox reading after a reset may mask a superseding restart.
- An outdated sheet may replace a revoked slot after its grant is renewed.
- An unreadable header of a client's database may leave the store writable without its mirror.
- A deletion needs free space for the sealed copies, so it may fail on a full disk.
- 40 rounds may be too few for all session requests of a restored client.
- A leader on 1 Mbit/s stalled one shuffle for 3 rounds (one run).
- No test covers the removal of rows after a restart that precedes the activation (`rollback.rs`).
