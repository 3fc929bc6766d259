# The slowest reads

## Why a real run had a p99 of 5 rounds

These are the 2,626 messages that the report counts as without a backlog, from 500 servers and 5,000 clients on lossy links.

| cells that waited for the recipient | messages | read in 2 rounds | 3 | 4 | 5 | 6 or 7 |
|---|---|---|---|---|---|---|
| Only this one | 1,797 | 919 | 873 | 5 | 0 | 0 |
| 2 to 6 | 829 | 202 | 489 | 88 | 43 | 7 |

A single cell thus had a p99 of 3, as in the model. About 0.1% of the fetches were lost. The others waited behind a cell of their
column, which costs 2 rounds, or behind such a message of their sender. The report now has both figures. None of these options was built:

| option | gain | calculated price |
|---|---|---|
| Fetch in the middle of the round, and answer before its end | One round in the count, which is 30 s. The p99 would be 4. | Commit, mailbox, upload and polls must fit one round. Polls would overlap the relay of submissions, and slow ones the next shuffle. |
| Rows of 6 columns, all of which a fetch reads | Every single cell in 2 rounds | k falls from 72 to 48, so storage and repair grow by half. |
| Read all 12 columns | The same | The reply quorum is 414, which 20% down do not leave. |
| Also store recent rows with their halves swapped | The same | A second code to publish and repair |

## Byzantine gateways

`corrupting_any_step_keeps_the_promises` read a message after 6 rounds instead of 5, if 2 of 20 servers corrupted `poll forward` or `poll reply`.

- Each gateway that loses a fetch costs a round. The two fetches after one without any response now have two gateways, and key holders
  answer through both. They stop that if most clients do it, since the cause is then a late round. Two gateways for every fetch would cost each server 2.8 MB.
- An altered cell was polled again only after the later cells of its column, which its sender's order then held back. It now goes first
  while at most 6 cells wait.

A client cannot react to an altered reply, because only a real poll shows the alteration. So no bound holds for every seed. These are the
shares of 3,000 runs of that test's scenario that exceed 5 rounds, in a model of only the columns and the gateways:

| corrupted step | servers | before | now | with a fetch in the middle of the round |
|---|---|---|---|---|
| None | | 0.2% | 0.2% | 0 |
| `poll forward` | 2 of 20 | 12% | 4% | 0.4% |
| `poll forward` | 4 of 20 | 43% | 14% | 2% |
| `poll reply` | 2 of 20 | 6% | 4% | 2% |
| `poll reply` | 4 of 20 | 15% | 13% | 7% |

The test now passes, in 6 minutes. In the full simulation, 1, 3, 3 and 8 of 40 seeds of the last four rows exceed 5 rounds. The slowest took 13.

A check that does not depend on the content would close most of the rest: the next fetch could name a challenge, under which the key holders
return checksums of their previous shares.

## The return of a fifth of the servers

In a real run, 63, 0 and 93 messages were read in the three rounds after 100 servers returned, instead of about 200.

1. Clients downloaded new epochs in two consecutive rounds, and in the second of them key holders sent almost no mailbox share. Only the
   newest epoch and its predecessor were accepted, so a further epoch between a fetch and its opening dropped the fetch. Each epoch now keeps its whole overlap.
2. The epoch of the outage had 400 key holders, which left the products of long fetches one lane: 3,264 KB instead of 112. Polls were still
   running in the middle of the round, and a late reply makes a client repeat its half. Those products now keep several lanes.

Neither fix has been measured on real machines.

## Seeds 191 and 210

Both missed the deadline for reading by one round.

- During a re-encoding, a leader without a key of the clients' epoch held no fetch, chose the new code, and so deferred all. The code now
  comes from the reports.
- A cell that may follow a lost one waits for the other cells of its commit. The commit's length was estimated from its stamp, and after an
  outage that included later commits. The wait now ends at the next row count that a mailbox reply has stated.

## The test of 5,000 messages

It was slow, and not stuck. Besides about 900 rounds of ten servers on one thread, the lab computed every read deadline in each round of the drain,
at a cost that is quadratic in the backlog. The drain now checks only for loss. The test still takes 20 minutes of processor time on a loaded
machine, and reads all messages in 844 rounds.

## A second review of three changes to fault tests

A model that had written none of 9b343ac, aef4967 and 4061e85 compared them with the [first review](promise-check.md) and its repairs.

| change | verdict |
|---|---|
| `undecodable_inputs` counted only honest clients' deliveries. | **Loosened.** Some of its inputs had become decodable. It has a new input that never is, and requires again that it is not delivered. |
| `gateways_and_committee_members_that_lie` has the model instead of 5 rounds. | Accepted. With that limit restored, it failed in a run in which one client read a cell only in every second answered fetch, as four in one column do. They take 6 rounds without a fault. The model now excuses only a fetch without an honest gateway. |
| Bounds on delivery instead of reading, altered replies, narrow fetches | They were loosened, and the first review's models restored them. |
| The counts of wrong MACs and of mixed holders | Accepted: both are exact, and follow from the quorum. |
