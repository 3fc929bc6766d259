# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

- The notice of two sharings may miss delayed rounds, and copies of a client that stop after `saved`.
- Deleting `directory.bin` while a client runs may release held mail to revoked devices.
