# H85: the pause for starving polls outlasts the overload (open)

**Found by** a model, on real processes, in 2 of about 16 recoveries. The idle network committed nothing for 4 to 5 rounds after the load had ended,
and one text took 5.3 rounds to be delivered. A simulation showed a wait of over 4 rounds in 2 of 16 recoveries.

**Cause.** A long shuffle that ends while [polls starve](bug-h15-overloaded-servers.md) pauses its pipeline for at least 4 rounds. If it ended because the
load did, nothing shortens that pause. That follows from the code, and no build without the pause was run.

**Fix.** None was built. Ending the pause at the first timely poll reply would also end it under a lasting overload, where it is the only time in which
clients read. There was no time to measure that.

**Test.** `rounds_commit_without_a_pause_after_an_overload_has_ended` is expected to fail.
