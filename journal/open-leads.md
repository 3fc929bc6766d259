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
- After repeated restores, one pair's messages took 130 rounds (one run, on a build that announced restores).
- With shaped uplinks of 12 Mbit/s and rounds of 2 s, reading took up to 38 rounds after the last change to slow shuffles, and 24 before (three runs).
- `record_participation` forgets departed servers by wall-clock rounds, so an outage may shorten the time in which they can return.
- `assign_restart_parameters` bounds the capacity by the default threshold, not by the restart's.
- The holder of a used invitation may count against the connections and the quota of the real mailbox.
- A leftover copy of a server may still adopt the later address while the moved server is down.
- `assert_delivery` in the lab's Byzantine tests allows 5 rounds, although four cells of one column may take longer. Two of those tests failed
  under one build's random draws, probably for that reason, and can fail again when the draws change.
- `simulate --scenario clock-steps --clients 6 --seeds 8` fails `uniform_traffic`. A client whose clock has just stepped back by 2 days stops
  without reporting its last round. Whether it sent in that round is unknown.
