# A preparation for the retry

## Problem

After the loss of 30% of 500 servers, no leader accepted a preparation, and three attempts computed their own for 130 s in all. With 25,000 clients, a shuffle
did so although the pool sufficed.

| cause | change |
|---|---|
| Slow servers missed every batch, so at most 312 holders survived. | [Their downlinks stay free](control-frames.md#the-receivers-downlink). |
| The leader demanded t/4 spare holders, or 315 in all. | It demands t/20. |
| It derived the quorum from the most lanes, 90, although a grid of 72 by 70 has 72. | It uses the actual lanes. |
| A narrow attempt refused wide grids, which cost it less than 14 further layers. | It only prefers narrow ones. |
| It combined only the grids of the two newest preparations. | It tries every grid. |
| Servers counted preparations that too few live servers held, and so asked for no batch. | They count the responsive holders. |
| A batch started with a round quorum, and once omitted 145 servers. | Its leader waits up to 4 s for a commit quorum. |
| Its dealings shared a queue with the selectors, and one layer took 37 s. | They have a higher priority. |
| A full batch competed with an overdue shuffle. | It has one preparation for each overdue round. A saturated server [still needs full ones](preparations-under-overload.md). |

## Reserves

A wide batch can end with 428 holders of 500, and rounds continue with 334 servers, so only 262 holders may be left. The last two preparations of a batch are therefore stored with the
product lanes of 334 servers, 55, for which 255 holders suffice. A grid of 72 by 70 then has two tiles of 36 lanes, and needs 236. At some sizes, such as 660, the commit quorum is a few servers short of that bound, so a wide batch requires the higher count.

| option | verdict |
|---|---|
| A fixed 44 lanes | It has the same tiles in the reference network, but is below the lanes for which frames are bounded. |
| A grid that suits 55 lanes | Healthy rounds use the reserves too, and would leave two fifths of their lanes empty in both stages. |
| Wait longer for slow servers in the layers of the results | Byzantine servers could delay every batch, and no step should wait for more than a quorum. |
| **The narrow grid, stored with fewer lanes** | Chosen. A reserve doubles the sharings of its matrices in three layers: about 0.6 MB per server, or 0.15 MB per round (calculated). |

## Safety

Only the lanes of two results change. Their degree is still t plus the lanes less one, each layer checks it, and the same tests cover their values. The leader's size of a batch is clamped by each server. A commit still uses up
its preparations and all older ones, so none is used twice. All choices follow from the ledger, the reports and who is responsive.

Fewer spare holders affect only progress. Byzantine servers can claim a preparation that too few others hold, which fails that attempt. After two failures the leader demands as many spare holders as a new
preparation could do without: t, or the reporters beyond 3t + 1 if those are fewer.

## A batch beside an inline preparation

Once shuffles waited for all entries again, `polls_are_answered_on_overloaded_servers` failed at 40 ms per message. The pool was empty, and the shuffle's manifest came 7.4 s after its deadline, so a batch had started at 6.5 s. The shuffle then computed its own
preparation beside that batch, and the polls of three rounds timed out. A server now starts no batch beside an overdue shuffle unless it has a usable preparation. The batch that precedes the next shuffle refills the pool, as before.

A review found no leak, and two gaps. While every shuffle fails, the pool can stay empty, so each retry prepares inline. A batch should also start while no attempt runs. And a pool that is too small for a backlog still allows a batch beside an inline preparation.
