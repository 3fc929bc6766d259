# Auxiliary partitions

A model designed, built and measured this.

## The problem

With 500 servers and 25,000 clients, commits took 41 to 75 s without any fault. A commit keeps the mailboxes with their holders only if 478 of those report. A few late
servers prevented that, and the commit then reshared all seven partitions: 112 MB per dealer instead of 29. That made more servers late, and the network never recovered.
The first such reshare raised a server's peak memory from 243 to 578 MB.

The figures below are from 60 simulated servers on virtual time, with links of 20 Mbit/s, 25 to 50 ms of latency, rounds of 10 s, 100 mailboxes and two clients.
Partitions were forced, since only networks of over 6,552 clients have them. Each run was made once, with seed 1. *Dealt* bytes are those of the busiest server in
the layers of the addresses and of the results.

## Slow holders

The leader does not wait for the reports of light servers, but counted only reporters as holders. With a tenth of slow links, it therefore nearly never had enough.

| option | result |
|---|---|
| A claim in the `ready` message | Not built. It must name its commit, which adds a digest to a message of every pair of servers. |
| The ledger's participants, less its known non-holders | Rejected. It counts the servers that have missed the result. |
| **The announcements of the latest commit's digest** | Every holder already sends one to all, and it names its commit. A report overrides it. |

An announcement does not show that the shares still exist, so retries and the decision on a recovery count only reports.

| 6 servers with 5 Mbit/s and 100 ms more, no partitions, 13 rounds | before | after |
|---|---|---|
| Commits that reshared the mailboxes | 12 | 2 |
| Dealt KB, mean | 669 | 494 |
| KB that the mean server sent | 836 | 743 |
| Commit after the deadline, mean | 2.40 s | 2.33 s |

## Partitions

Partitions only shorten a search, so their loss need not stop anything. The total is now the only durable state.

| option | result |
|---|---|
| Merge the partitions after a failure | Rejected. Every absent client would lose them at each failure. |
| Keep each commit's gain as a separate result, which holders add to the total and to one partition | Not built. A commit that reshares the total needs a further transposition, also in every retry. |
| **Add the difference of two totals to the partition** | The total's protocol is that of a network without partitions. A holder needs both totals, so a partition loses holders up to twice as fast. |
| Reshare any partition that needs it | Rejected. With only the partition of the commit's turn, one record and one file change, and each still has a turn in 7 commits. |
| Reshare after the announcement, outside the commit | Rejected. It could fail no attempt, but the ledger would not know its outcome, and attempts would outlast their stage. |
| The leader declares a partition lost | Rejected. One Byzantine leader could erase it. The ledger counts missed turns instead, less the others, up to 12. |
| The leader may omit the cells, to spare a partition with few holders | Rejected. Byzantine leaders would omit a fifth of all cells. |

In each round, 4 other servers paused from the start of the shuffle until its commit. The table has 35 rounds. The first column precedes both changes, but no server was slow.

| | seven partitions in the result | auxiliary |
|---|---|---|
| Dealt KB: mean, and most | 2,248 and 3,441 | 760 and 1,146 |
| The same if the total is kept, reshared, and reshared with a partition | 459 and 3,441 | 459, 687 and 1,146 |
| KB that the mean server sent | 1,897 | 939 |
| Commit after the deadline: mean, and latest | 3.6 and 5.9 s | 2.1 and 2.9 s |
| Peak memory of the whole simulation | 725 MB | 426 MB |

Partitions were reshared in 14 of those commits, because 7% of the servers missed every result. None of this was measured with 500 servers.

`qpost-lab model-reading --servers 1000 --clients 50000 --away-rounds 4320 --trials 3 --seed 1` gives the same figures as 0.5.0 for 700, 3,200 and 3,400 cells of strangers: none
expires, and the last is read after a median of 142, 728 and 962 rounds. That model omits no commit and loses no partition.

## Why it is safe

1. **The total** is computed, tested, tagged and stored as in a network without partitions. A reshared partition has syndromes in both transpositions, so the test of the
   products has no term of it. Its holders can thus fail only an attempt that reshares it, and every server refuses that in a retry.
2. **An addition** sends nothing. Each share of a partition is a linear function of shares that the same server has held, so t servers learn nothing new. The
   difference of the totals is a fresh sharing, so it also refreshes the partition. It does not refresh the total minus all partitions, as the [review](#the-review) found.
3. **A reshare** deals the partition, and then the partition minus the previous total, as fresh sharings. The syndromes reveal only errors if all honest dealers hold one
   sharing. They do: the file's name has the digest of the action that last changed the partition, that digest covers the transcript and the update, and the layout comes from the ledger.
   By induction, a server stores shares under that digest only if it held each operand in the ledger's version.
4. **A reply** is padded under its whole format, which names the lineage, the commit and the partition, and so one sharing. Which reply a fetch gets follows from its
   public header and the round. A partition that does not open changes nothing on the client but the usual request for a remainder, which depends only on errors.
5. **The leader's choices** are the dealers, whether to reshare, and the flag for few holders. They follow from reports that depend on no mail. A false list of dealers fails
   that leader's attempt, as its silence would.
6. **Lifetimes are bounded.** No cell is added under a lower t, since the layouts then differ. Such a partition is reshared or erased within 14 commits, and any other that does not change within 84.

Byzantine servers can still make a partition useless: leaders that leave honest holders out of a few commits reduce it below its quorum. It then restarts after 12 turns, or a calculated 20 if a fifth of the leaders conceal that. Colluding
clients could already overflow all partitions of a victim. A sustained overload can do the same, since no reshare then replaces late holders.

## The review

Another model read the change, and argued three faults, which were fixed. The measurements above precede the fixes.

| fault | fix |
|---|---|
| An attempt that fails after the next deadline is followed by index 0 of a later round, which could reshare a partition because of that failure. | Only the attempt that directly follows a commit can. |
| The total and a partition gain the same sharing, so the total minus all partitions kept its polynomial for as long as every turn was an addition. Its secret has the omitted cells. | The eighth addition in a row becomes a reshare, which is the period that 0.5.0 had. If none is possible, the 64th commit omits its cells. That bound is weaker, and applies only to an overloaded network. |
| One Byzantine leader reset the count of missed turns, so a lost partition lasted about 68 turns. | An addition cancels one missed turn. |

## Formats

A block's action has a further variant, whose first use activates the rules of protocol version 6. Earlier blocks keep their bytes. A result of 0.5.0 with partitions is read as their
sum, is split into seven files once, and is still recovered as a whole by its tags. A client's snapshot only gains elements, which name the start of each partition.
