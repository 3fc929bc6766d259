# W270: a file of a restored sender stayed incomplete

**Found by** a model, on real processes, in 2 of 2 runs.

**Cause.** The restored sender did not know of the file, so it sent neither chunks nor an abort. A removed store, an abandoned deleted file and an expired abort
had the same effect.

| option | result |
|---|---|
| The recipient asks, and the sender aborts what it lacks. | Needs an accepted sender, a trigger and a further slot. |
| A restore sends a cell to each contact. | A trial run would end its original's access. |
| A session request counts as an abort. | A text can replace that request, and a file that the backup has would be shown as ended. |
| **Payloads and session requests list the files that are still sent.** | No further cell, and any cause is covered. |

A list has the 8 oldest files that have begun to leave, and only fills free space. The recipient applies the newest one after the rows before it, to the files
that were submitted earlier. It keeps their chunks, because a saved cell can be committed late.

A restored sender that does not know the recipient sends nothing, like an absent one. After a retention period without an item, the file is shown as stalled.
