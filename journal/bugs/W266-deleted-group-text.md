# W266: a deleted text to a group withheld its successor

Found by a model that tested the commands as a user.

**Cause.** The writer abandoned a deleted text, although its successor's header named it. A reader stops waiting only once a cell states a higher
floor, and no further cell had to follow.

| option | result |
|---|---|
| Send the deleted text anyway, as to a contact | The device could decrypt its sealed copy, also after the user has left the group. |
| Resend the successor with another header | A saved text that is then deleted could be shown after its successor, without a gap. |
| A tombstone | One that is read first would displace an original that a restart has not lost after all. |
| **Keep the text's state, and replace each resend with a *floor cell*** | No new stored field. Failures, restarts and epochs repeat it like any cell. |

A floor cell has no part. It leaves once all earlier texts are delivered, and later texts wait for it, so `delivered` implies that a member does not withhold the text.

Two relatives were found on paper. A restart lowered every reader's floor, although no cell had to raise it again; now only the loss of the row that stated the
floor does. And a member whose predecessor had expired in its absence waited a further period for a resend that groups do not have; the timeout now counts
from the submission.

The groups' model now deletes texts, but rarely ends a run in this state, so a directed test covers the removal of both rules.
