# Groups and announcements

A model designed and built this, and another model reviewed the design and the code. The [rules](../docs/protocol/groups.md) have the current figures.

## How a text reaches its members

A client sends one cell a round. As pairwise copies, a text to 200 members takes 200 rounds, and an announcement to 2,000 takes 33 hours.

| option | for | against |
|---|---|---|
| Pairwise copies | No new rule | The rounds above |
| A shared mailbox for each group | One poll per text | Servers would see which mailbox a client fetches, or need a further private retrieval. |
| **Members read each writer's entries in the sender table** | Servers do not change, and only dummies become real polls. | A member polls the pages of all writers all the time, which limits them to 50. |

The first two were rejected on paper.

## How keys are distributed

| option | for | against |
|---|---|---|
| A key tree | Few cells for a removal | Its updates must be read in order, by members that are absent for days, and they expire. |
| A key of each writer | No owner | A removal costs each of 50 writers 200 cells. |
| Changes as ordered messages of the owner | Reuses the message layer | A restored member or a lost row leaves a wrong state that no later message repairs. |
| **Snapshots of the whole state, from one owner** | Idempotent, so every failure is repaired by sending it again | A change costs the owner one round per member, and the group stops with its owner. |

An admission has no signing key. Adding one would have excluded every existing client until its re-invitation, so a writer signs with the
scalar of its X25519 link key.

## What the model test found

Five clients run under seeded loss, stalls, absences, rollbacks, restores and revocations. Each of 12 rules has a seed that fails without it.
The first version failed in three ways:

- After a rollback, a reader showed a later text before the resent one, because the writer's floor had passed it. Writers now lower their floors, and
  send nothing until they know which rows are lost.
- A newcomer reported a gap for an epoch in which nothing was delivered. A cell now names only an earlier epoch that has a delivered message.
- A removed writer whose notice was in a lost row was never told, and saw its texts as delivered. The owner now keeps that delivery until it expires.

The model excused the texts of a writer that was removed and added again. The lab's checker did not, and found in 2 of 60 seeds that such a writer, if it had
missed the notice of its removal, showed a rejected text as delivered. Its new snapshot now states the earlier removal, and the excuse is gone.

A model that tested the commands as a user found three more silent losses. A closing replaced the pending snapshots of the last epoch, so nobody could
read its texts. A member that the owner had blocked was never told. The 65th epoch displaced a key that an absent member still needed.

A client declines without an answer, so `group add` cannot tell it from one whose answer is late. Starting a new membership for each such client made
5 of 400 seeds fail, mostly by lost texts. The command therefore only says how to invite it again.

## Second readings

A gateway can alter a page unnoticed, which would hide a text silently. Reading every page twice in full doubles the polls, and by calculation
delays 5.5% of the announcements to 7 rounds, since the last lines of a page then compete with the next page. Overlapping readings confirm most
lines for free, and the announcer repeats a cell in the last two lines.

## Tuning

`qpost-lab model-reading --seed 1 --cells 1`, with 500 servers and 5,000 clients, 401 trials. Each entry is the median and the 95th percentile in rounds.

| order of a column's pages | text, 50 writers and 1 announcer | announcement, 3 announcers and 50 writers |
|---|---|---|
| **By age, four times for announcers** | 11, 42 | 6, 12 |
| Half the cube of the age for announcers | 11, 47 | 6, 9 |
| The same, without second readings | 11, 46 | 6, 9 |
| The same, with fewer second readings, by the mean of the age and the unread lines | 10, 48 | 6, 8 |

No order changes much, because the limit is throughput: the fullest columns have more pages than a member can poll in the 18 rounds of one page.
