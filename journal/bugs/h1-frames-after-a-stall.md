# H1: rounds never resumed after a stall

**Found by** two models, on real processes. A third calculated further instances from the code.

## How it showed

With every server back, each attempt aborted, and logs said "discarded a frame above its topic's limit". The triggers were a
stall over several epochs, a membership at its quorum, and an epoch with one input lane after graceful stops.

## Cause

- The limit came from a formula of its own, which assumed 3t / 16 lanes, one epoch and no mailboxes.
- Each epoch's input group dealt the whole grid.
- The leader had to select the whole backlog, so each retry sent the same frames. Reports, batches and the block grew with it.
- Four quotas were smaller than one permitted frame, and dropped messages silently.

## Fix

| part | change |
|---|---|
| Epochs and rounds | An attempt has a [window](../../docs/protocol/round.md#3-manifest) that follows from the ledger, and is sized to fit a block. |
| Cells | A key holder reports at most 1.5 to 3 per mailbox. A member cuts its batch to the receiver's budget. |
| Input layer | A group deals only the sharings in which it has a cell. The slots are assigned as before. |
| Limits | Those of shuffles, preparations and rows come from the cost model's tensors, at the fewest lanes of the membership and of its open epochs. They fall only two commits later. |
| Quotas | Each admits at least one frame of any permitted size, and logs what it drops. |

A batch states which rounds it covers. Otherwise a key holder would take a submission outside it for undeliverable.

| rejected on paper | reason |
|---|---|
| The leader truncates its selection | Servers cannot tell that from an omission, so it could choose the submissions. Bad clients could get honest manifests refused. |
| Strictly the oldest pending submissions | Those that stay pending for good would displace all others. |
| Planes of its own for each group | It changes which cells share a block. |

## Tests

- `stalls::backlog_of_many_epochs_is_delivered` read none of 20 messages before the fix.
- `transport::limits` and `qpost_mpc::sizes` compare the limits with the cost model at every membership from the quorum up, for
  thresholds from 1 to 100. `sizes::shuffle_of_many_groups_with_a_correction_stays_within_its_bound` compares the model with
  real messages, on 7 and 20 servers.
- `inputs::window` drains a week, and `entry::forward` cuts a batch at 500 servers.
- The three triggers pass on processes. Ten servers that 0.2.0 had wedged resumed after the upgrade, and all 30 saved messages
  were read.

## Cost and what remains

A long backlog takes one commit per 4 epochs. While over 8 epochs are open, a submission older than 16 rounds waits for its window.
Near the quorum, limits are several times higher than before, and so is the memory that flooding members can hold.

No network of 500 servers was run. The limit of polls gained terms for corrections and small epochs, but is still a formula beside their code. No frame
exceeds 256 MiB, which bounds the mailboxes of a very small network.

## Lanes fell when absent members were removed

A model that tested the fix killed 4 of 20 servers on uplinks of 6 Mbit/s. Rounds stopped five commits later, when the ledger
removed the four: the lanes then reserved a further fifth, and fell from 3 to 1.

A longer deadline for large attempts failed. One round committed after 35 s, polls starved, and the message stayed unread. It was
reverted. Lanes are now chosen for at least 5t members, so the removal changes none, and the same script passes. The test is
`removal_of_absent_members_changes_no_lanes_and_keeps_every_quorum_reachable`. The cost is that a shrunk network's shares keep their
degree, so they need as many holders as before the removal. After two failed attempts, the results still get the fewer lanes.

## A shuffle of over four rounds never committed

Resharing the mailboxes takes the same bytes in every attempt, so no cap on the cells helps. Longer deadlines and pacing had failed too,
because there were five causes:

| cause | fix |
|---|---|
| An attempt ended after two or four rounds. | A shuffle also gets the time that its bytes need on the announced links. |
| A step's expected transfer counted for at most 0.65 rounds. | It counts in full. |
| A late dealer's next messages waited behind its dealings, and timed out. | A longer transfer raises the later timeouts of its session. |
| Pulls added copies to the full links. | [Pulls pause](h15-overloaded-servers.md). |
| The next shuffle filled the links at once, which left little room for rows and polls. | After a session of over 4 rounds, the pipeline pauses for half as long, and at least 4. |

`shuffle_that_takes_over_four_rounds_on_the_declared_uplinks_commits` failed before the fix, and with only the first, second and fourth change.
`mail_is_read_between_shuffles_that_take_over_four_rounds` covers reading. On 10 simulated servers with 1 Mbit/s, a message was read after 26
to 47 rounds with 300 mailboxes. With 600, two runs took 53 and 107 rounds, and one had not read it after 120: such long attempts often abort.

A model that tested the fix on processes found two faults:

- The first version also kept the pacer to a declared uplink. A network that declared too little had worked by exceeding it, and now read
  nothing. That change was undone (`servers_that_declare_too_little_exceed_it_and_deliver_sooner`).
- Finished shuffles were discarded, because a server announces its result only once it has the previous commit's rows, which wait behind the
  dealings. Both timeouts now rise by the transfer time beyond one round. Raising only that of the announcements did not help.

**Cost.** A Byzantine leader can hold a shuffle for longer by its transfer time, or three times that on such links. A slow uplink that is not
declared gets longer timeouts only once it counts as [overloaded](h15-overloaded-servers.md).

## Links that cannot carry one round's replies

**It is a limit.** `client_is_told_while_links_cannot_carry_the_replies_of_one_round_and_reads_its_mail_afterwards` covers it. With 10 servers and 12
clients, a server sends about 1.5 MB per round of 10 s. The test's links carry 125 KB. Since the fixes for overload, 800 kbit/s
suffice to read delivered mail and to commit now and then, which they did not before. At 500 kbit/s, 4 of 60 rounds had a reply.

A model built a further step, which failed. After each round without replies, gateways halved the share of the fetches that they forwarded,
down to 1 in 16, and shuffles paused for 12 rounds. Pulls were off throughout.

| kbit/s | 100 | 200 | 300 | 500 |
|---|---|---|---|---|
| Fetches answered in 40 rounds | 0 | 9 | 33 | Over 100 |
| The message was read | No | No | No | After 12 rounds |

At 100 kbit/s, the shares of a single reply fill their gateway's link for a round, and the clients' submissions for most of another. Clients
would have to send less often, which the promise of uniform traffic forbids, or wait longer for replies. The step was not kept: an outage
also has rounds without replies, and would throttle reading afterwards.

Two suspected regressions with rounds of 2 s did not reproduce in the simulation. With declared links of 5 Mbit/s, 24 of 60 rounds committed and all mail was
read. With 12 Mbit/s, three seeds kept every promise.

## A backoff that never met the backlog's window

A model suspected it from the code. An old submission was due in every eighth round, and a backlog of two windows has it in every second,
so the two could miss each other until the open epochs changed. The due rounds now shift by one every 101 rounds.
`old_submission_becomes_due_in_a_window_of_any_period` covers periods up to 64.
