# The window schedule

## Problem

A real poll named its cell's column, and retries depended on what a reply held. Both told a server about the mail. With
public columns and windows, the client can no longer ask for the rows that it needs, so a schedule that sees no mail must
cover them anyway. A window that is too short lets mail expire, and a long one is expensive: a fetch of all rows costs as
much as a scan of 400 short ones. `docs/protocol/schedule.md` has the result and its figures.

All numbers below come from `cargo test -p qpost-client --lib polling::tests -- --nocapture`, which runs the real code
against a model of 5,000 online clients, unless they are marked as calculated.

## Decisions

| question | chosen | rejected |
|---|---|---|
| What advances a window | Answered fetches. Each new range of rows is a debt of passes, and an absence is only a larger debt. | Rounds. A reporter who connects for 10 minutes, or a stalled network, would lose its window without reading. |
| Several mailboxes | One backlog, which every mailbox's fetch polls. 600 cells take 12.0 rounds, and 5,000 take 77. | A backlog for each. The fullest of 144 queues then decides: a calculated 22 and 104 rounds. |
| Windows of such a client | 64 passes for every row, which read all that its mailboxes can hold. | All rows in every fetch. 300 such mailboxes would ask for a calculated 3.5 times the budget. |
| The half after a lost reply | The same half again, so a loss costs every cell 1 round. It depends only on whether a reply arrived, which the gateway knows. | Strict alternation, where it costs half of the cells 2 rounds. One loss could then make a single cell take 5. |
| Ordinary passes | 12, which fit a short window when all are online. A burst of 60 took a mean of 20 rounds with 12, and 43 with 10. | 16, which would make every window long. |
| Sweeps | The newest 200,000 rows, in one pass of 97. Every 17th sweep has all rows, so that no cell is out of reach. | All rows in every sweep (see below). Rotating parts or geometric depths: at the same scan cost they give a row the same 2.4 further passes, only later and from disk. |
| Small networks | At least 4,096 rows in every window. | All rows throughout: 50 clients on 10 servers store a calculated 11 GB in 30 days, which each server would read in every round. |
| Matches of an index search | Polled at once. | Withheld until the search ends, which only secret columns required. |

## What failed

- **Sweeps of all rows.** They let an online client read a burst of 400 in 6,214 rounds, and fitted the servers' budget. On
  500 real servers, 52 of them per round took 45 s to scan, with 3.2 GB from disk, and the rounds collapsed. Every pass
  over every row costs a calculated 0.8 billion multiplications per round, and that design made 52.
- **The entry committee's claim of the oldest row.** A review by another model found that 7 members could empty every window
  and cancel all debts with it. The mailbox reply now states that row, which also deleted the client's own record of expiry.
- **A window could not hold 7 days.** The limit was 4.2 million rows, and 5,000 clients publish 4.33 million. Sweeps then
  alternated between two parts, and one lacked the newest rows. A single cell took up to 4 rounds without any loss, and a
  burst of 400 took 114 rounds with the long profile. With a limit of 4.5 million they take 3 and 86.
- **A short pass after two unanswered long fetches.** Ordinary losses triggered it. If 20% of the gateways drop replies, 30
  cells took a mean of 15.4 rounds and a p99 of 31. After three they take 14.6 and 24.
- **Closing a gateway's connection after its last reply.** The test of identical traffic failed on the time of that close.
  On a device with one core, the work on a reply could also delay it. It is now closed at the start of the third round.
- **An absence measured in rounds alone.** After an outage of the network, every client would have owed long windows at
  once. It now needs rows too. This was found on paper, and has a test.

## All cases

Rounds count from the queuing or the return to the last read. The other clients' schedules compete for the budget of long fetches, and 1% of
the fetches are lost.

| mail | mailboxes, profile | runs | mean | max |
|---|---|---|---|---|
| 1 cell | 1, standard | 1,000 | 2.5 | 4 |
| 30 cells after 3 days | 1, standard | 200 | 11.7 | 21 |
| The same, if 20% of the gateways drop the reply | 1, standard | 200 | 14.6 | 30 |
| The same, if they alter it | 1, standard | 200 | 15.0 | 27 |
| 400 cells after 3 days | 1, standard | 20 | 87 | 99 |
| A burst of 40 | 1, standard | 200 | 14.5 | 136 |
| A burst of 300, with only 400 clients online | 1, standard | 5 | 60 | 62 |
| A burst of 400 | 1, long | 20 | 86 | 95 |
| 5,000 cells after 35 rounds, which overflow | 1, long | 2 | 1,031 | 1,039 |
| 5,000 cells after a day, which overflow | 1, long | 1 | 6,889 | 6,889 |
| A burst of 600 | 12, standard | 50 | 12.0 | 13 |
| A burst of 5,000 | 12, standard | 5 | 73 | 74 |
| 5,000 cells after 3 days | 12, standard | 10 | 77 | 81 |

The next cases state the median. The last four have no losses, and follow the return of 2,200 clients at once after 3 days.

| mail for one standard mailbox | runs | median | max |
|---|---|---|---|
| A burst of 100 (add `--ignored`) | 200 | 113 | 1,905 |
| A burst of 400 | 200 | 3,210 | 8,162 |
| A burst of 511 | 500 | 3,735 | 8,358 |
| 1 cell in a mass return | 1,200 | 28 | 193 |
| 30 cells | 950 | 156 | 408 |
| 400 cells | 50 | 1,244 | 2,008 |
| 30 cells of a client that returns 8 hours later | 20 | 21 | 33 |

A reporter who is online for 10 minutes a day and gets 20 cells a day missed none in 100 runs of 37 days.

Sweeps and 25 editors with 12 mailboxes use 23% of the budget, and 75% in the 2 rounds of 22 with full sweeps.

## What is still slow

- A burst that outlasts the ordinary passes takes days, through [samples](samples.md).
- After an overflow, 5,000 cells of one day take 6,889 rounds. Index pages list dummies too.
- If 2,200 clients return at once after 3 days, the budget is exhausted for 2,413 rounds. Each owes 64 passes, although
  most need 5. Cancelling late passes would end that after a calculated 7 hours, but would strand the few with much mail, and a
  client cannot say which kind it is. Late passes therefore only pause for 64 rounds when they are deferred. The first five passes
  cannot be faster than 128 rounds within the budget, and take a median of 152.

## The checker's deadline

The old `read_latency` exempted any recipient with over 6 waiting cells, and three commits had widened it after failures.
The new deadline was derived and committed before the new read path had run once. Receipts take polls but were not in the
history. Allowing for every receipt that might be waiting would have tripled the limit of a single cell, so `traffic` entries
now count the receipts that did arrive.

A review by another model then found it looser than the old one for delayed and excluded servers. Those allowances are gone.

Its first 150 random seeds found one real fault. When a joining server raised the threshold, servers dropped every fetch until
the next epoch, and nobody read for 3 rounds.

Seed 149 was allowed to lose a message whose sender had been restored. Its recipient had 11 cells in one row, and the old
polls drew their columns at random, so the last cell could wait longer than the faults left of a retention of 10 rounds. With that
workload, 2 of the simulation seeds 140 to 151 lost it. One pass now reads a whole row, none of the 12 loses it, and the
allowance is removed. The workloads of seeds 1346 and 1914 keep theirs: outages leave their recipients 2 rounds or none to
fetch, and each still loses its message in 1 of 6 runs.
