# W80: an interrupted import used up all names

**Found by** a model, on real processes. After Ctrl-C during `invite-clients`, no file existed, and the next run skipped all 5,000 names.

**Cause.** The registry and the output are two files, and the registry comes first so that no id is assigned twice.

**Fix.** The registry marks the names as unwritten until the output is complete. The next import of clients or operators repeats their tokens.
Blocking signals was rejected, because it would not cover a kill or a power failure.

**Test.** `import_that_is_killed_before_its_output_is_complete_is_repeated`.

**Cost.** A second write of the registry. After a crash between the output and that write, the next import repeats the same invitations.
