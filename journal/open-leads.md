# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

- A plain copy of a client may clear its pending session request. In that run, two daemons also exited without output.
- A detached mirror may become stale unnoticed.
- With declared uplinks of 5 Mbit/s and rounds of 2 s, no round committed for over 100 rounds (one run, on a build that kept to the declared rate).
  The simulation does not show it.
- After repeated restores, one pair's messages took 130 rounds (one run, on a build that announced restores).
- With shaped uplinks of 12 Mbit/s and rounds of 2 s, reading took up to 38 rounds after the last change to slow shuffles, and 24 before (three runs).
  The simulation does not show it.
- The holder of a used invitation may count against the connections and the quota of the real mailbox.
- `simulate --scenario clock-steps --clients 6 --seeds 8` fails `uniform_traffic`. A client whose clock has just stepped back by 2 days stops
  without reporting its last round. Whether it sent in that round is unknown.
