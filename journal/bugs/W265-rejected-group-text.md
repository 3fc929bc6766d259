# W265: a rejected text to a group stayed delivered

Found by a model, in seed 1588 of the groups' model test.

**Cause.** A removed writer repeats the texts from the first row of the removing epoch on. A restart had reused earlier rows, so a later text had a lower row,
and the members, who no longer scanned that writer, never saw it. The writer now lowers that row to the first one that any later restart has lost.

**The first guess was wrong, but named real faults.** They did not fix the seed.

| fault | change |
|---|---|
| The writer forgot a text once its cells had expired. | It keeps each text until it knows an epoch that started later. |
| The owner forgot a removal with its epoch, and stated only the latest one. | It keeps four for each writer: the latest that the writer knows, the next one, and the two newest. |
| A notice that expired unread was never repeated. | A member whose epoch has ended asks for a snapshot, once per period. |

A writer that never gets a cell from the owner again cannot tell a removal from an absent owner. Its group shows that the epoch has ended.

Two more of the first 3,000 seeds failed before this change. In 1021, a restored owner confirms a removed member, which the threat model lists. In 1859, the
modelled user has not confirmed the members by the end of the run.

**A removal that was read before its invitation** was dropped, since it named no known group. The client then accepted the withdrawn invitation, and wrote
under a key that later removed members had. Seed 167 with deletions found this. Such a removal is now kept for a retention period, within the quota of
invitations, and the owner repeats it to a client that still answers.
