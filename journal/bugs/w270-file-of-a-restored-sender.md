# W270: a file of a restored sender stays incomplete

**Found by** a model, on real processes, in 2 of 2 runs.

**Cause.** The restored sender does not know of the file, so it sends neither chunks nor an abort. Only a sender starts an exchange about a file.

**Not fixed.** After the sender's session request, the recipient could report each incomplete file, and the sender could abort those that it lacks.
A peer could then cause aborts at will, and watch their gaps for the sender's other mail, so they must use that peer's receipt slot. Nothing was tried.
