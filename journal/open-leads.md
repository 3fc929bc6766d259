# Suspected bugs that nobody has confirmed

Models that tested the fixes after 0.2.0 had no time for these. They come from reading the code, unless a run is mentioned.

