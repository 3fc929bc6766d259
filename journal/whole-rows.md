# Whole rows

A model did this work, and another reviewed it.

## Problem

Poll selectors and replies were 5.8 of a server's 26.8 MB per round at 500 servers, and 100 of 240 MB at 1,000. A batch of selectors costs the same for twelve
columns as for six, and so does a server's share of its reply. But twelve columns need 414 repliers of 500 instead of 342.

## Decision

A client polls all twelve columns in every second round, and gets the reply in two parts of six cells. The manifest chooses between one batch and two.
[Reading](../docs/protocol/reading.md#widths) has the rules.

| planned MB per mean server and round | 500 servers: selectors | replies | 1,000 servers: selectors | replies |
|---|---|---|---|---|
| Half rows in every round | 3.25 | 2.59 | 86.7 | 13.0 |
| Whole rows | 1.79 | 1.79 | 47.7 | 9.0 |
| No selectors for the tenth of the servers that lack rows | 1.57 | 1.79 | 41.7 | 9.0 |

Routine canaries add a sixteenth of the polls, which the table includes. The plan always assumed merged selectors. Those needed 475 dealers, which churn removes for much of an
epoch. With whole rows they need 420.

One simulation with 80 servers and 400 clients measured 840 KB of replies, where the plan has 861, and had 1,220 with half rows. A client moved 65.9 KB, against a planned 66.6.
That dropbox was nearly empty, so the run says nothing about selectors. Tests in memory count those: whole rows leave under 60% of their bytes, and skipping 6 of 80 servers under 93%.

In one round of the reference network on real machines, the mean server sent 1.6 MB of selectors and 1.7 MB of replies. In the two rounds before it, every client was starting and polled: 3.2 to 3.3 MB, and 3.2 to 3.5 MB.
A client moved 74.1 KB per round at its sockets in two rounds of that run, and 77.4 KB in the next six, whose mailbox replies had the size of narrow lanes. **The limit of 75 KB thus holds only
with wide lanes.** Routine canaries start after 16 rounds, so those figures lack their planned 0.7 KB.

## Price

- Two cells in one pair of columns, or a cell that a canary displaces, arrive a round later. A single cell still takes 2.5 rounds on average, but up to 4 instead of 3.
- A client uploads 24 KB of polls in one round and 2 KB in the next. The mean rose by 0.6 KB or less.
- Colluders can alter whole rows without a wrong share, and only canaries detect that. It delays mail, and reveals nothing.
- A burst of 400 takes 131 rounds instead of 117 at 500 servers, and 181 instead of 225 at 1,000. After a mass return, 30 cells take 64 rounds instead of 122.

## What failed

| option | why not |
|---|---|
| Parts from an MDS code, of which the first decodes any six real polls | A flood makes over six polls real, and then delays every cell. An ordinary one took 3.5 rounds on average. With pairs, one poll of the flood gives way. |
| A canary that is judged from both parts | The displaced cell would wait two rounds, and miss its deadline. A canary is a pair of dummies in the first part instead. |
| A fetch of dummies alone as the canary | It displaces twelve polls instead of two. |
| Retries and overloaded rounds that answer one half | A third format of pads and syndromes. A budget of batches bounds the load instead. |
| The halves of two clients in one batch | Their pads and gateways differ. |
| Replies that are assigned by uploaded bytes | Whole rows need nearly every server that has them. Repair evens out the uploads. |
| No mailbox sums in the rounds with polls | It saved a client a calculated 2.1 KB. But a short reply then covers two rounds, so 60 flooders overflowed it, and a contact's cell took 4 rounds instead of 3. |

A test found that servers which endorse whole rows and then send nothing left clients without any reply, and so without a reason to ask for half rows. The gateway now reports the shortage.

## Tests with 75 servers

These run only with `--ignored`, and each ran once. Thirteen servers collude.

| the colluders | result |
|---|---|
| Fail every attempt with whole rows | Of 24 rounds, only 2, 5, 10 and 19 tried whole rows, and every round was answered. |
| Endorse whole rows, and withhold them | Clients asked for half rows, and read all mail. |
| Deal no selectors | No attempt failed. With four more servers down, a merged layer lacked dealers, and half rows answered every round. |
| Alter whole rows without a wrong share | A canary failed, and the client then read its mail from half rows. |

## Not built: a field of 11 bits

Rows and selectors in GF(2039) would leave 11/31 of the selectors' bytes: a calculated gain of 1.0 and 27 MB. It was not prototyped, for these reasons.

- Lanes, key holders and code lanes need distinct points: 1,000 + 600 + 144 at the large size. That fits only if departed servers' points are used again, which the ledger does not do.
- Each check has an error of 1 in 2,039 per challenge, so it needs about three times the challenges, or an extension field.
- The dropbox is published from shares in the large field. Each row would have to be opened, converted and shared again, with a proof of that, and stored dropboxes converted.

## The rules in detail

This describes commit e3cc622f.

### The two parts of a reply

A fetch with polls has one for each of the 12 columns. Columns c and c + 6 are a *pair*. The reply arrives in two *parts* of six cells:

| part | content | sent | it completes |
|---|---|---|---|
| First | For each pair, the lower cell plus a random multiple of the upper one | Once it is decoded | Each poll whose partner is a dummy |
| Second | The upper cells | At the next round's deadline | The others |

A mailbox polls in its *scheduled* rounds, whose parity is that of its identifier. The fetch in between only reads the mailbox, and its six cells
are the second part. That part is always sent and downloaded, and shapes no request.

Three public events leave a round without a second part. Its fetch then has polls too, with one part, and so at most one real poll per pair:

- It is one of the first two of a session.
- The previous reply is lost or suspect. That delays mail by one round. A reply counts as late instead if the one before it
  was late, or the commit is.
- The previous fetch had a routine canary.

### Whole rows

A server's report *offers* whole rows if it has the rows of 90% of its fetches. A first attempt answers them if q + t / 10 holders do, which is 424 of 500, and its layers
wait for as many ([width.rs](../crates/qpost-server/src/pipelines/poll/width.rs)). Any other attempt answers half rows.

Unless the attempt is robust, only those holders receive selectors. The others get an empty dealing, hold no share of the result, and still deal. Two clients share one
dealing from 420 dealers on, where half rows need 475. With 448 holders of all rows, 30 silent ones force half rows.

| event | fallback | why it causes no other |
|---|---|---|
| Fewer than q + t / 20 endorsers are ready, or fewer than q under overload. | The second attempt answers half rows. | Both together cost less than two attempts with half rows. |
| An attempt with whole rows fails. | Its servers offer none for 2 rounds. Each further failure doubles that, up to 64, and 16 good rounds halve it. | Silent servers cannot add an attempt to every round. |
| A client's reply of whole rows is missing shares, suspect or altered. | Its next 2 to 128 polls ask for half rows. | That evidence never counts toward narrow fetches. |
| Many replies are lost, and their clients poll again. | An attempt answers at most 9/8 of a batch of half rows per mailbox. It defers only unscheduled polls. | The next round has at most 1/8 more work than one with half rows. |
