# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

- A restart order that 0.2.0 has signed records no discarded blocks, so it may trigger no resends.
- A slot's server without `delegation.bin` may be refused after a restart has discarded its assignment.
- By calculation, four memberships, such as 28 of 40 live with t = 9, meet the round quorum but not the commit quorum.
- A plain copy of a client may clear its pending session request. In that run, two daemons also exited without output.
- A detached mirror may become stale unnoticed.
- An order can raise t so far that the current client capacity exceeds the limit for that threshold.
- The marker of a volume has a race, which 15,234 unmounts did not trigger. Removing a mount point abandons its volume.
- With declared uplinks of 5 Mbit/s and rounds of 2 s, no round committed for over 100 rounds (one run, on a build that kept to the declared rate).
