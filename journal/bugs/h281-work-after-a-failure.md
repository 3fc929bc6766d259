# H281 and H280: the work after a failure sustained itself

**Found by** models, in the [large runs](../large-runs.md), and then with 20 real servers on half-used links, where a power loss of 30% stopped reading for 10 rounds.

## Causes and fixes

Each test is in `recovery.rs` of the server's network tests, and failed without the fixes.

| cause | fix | test |
|---|---|---|
| Late shuffles ran without a pause, and strict priorities starved the polls, rows and replies. | Each lower priority gets one byte for seven. | `mail_is_read_after_a_power_loss_of_30_percent_during_a_shuffle`, `late_shuffles_after_a_power_loss_leave_the_polls_a_part_of_the_links`, `polls_are_answered_in_every_round_on_links_with_half_of_the_needed_rate` |
| Relayed shares queued behind the shuffle, so clients added spare gateways. Queued rows were also repaired. | Relays have a higher priority. Repair waits for up to a round while the link is busy. | The same; not tested apart |
| Too few survivors held the preparations, but each counted its own as usable. Every shuffle then computed one, and left no time for a batch. | Such a shuffle makes the next batch due, ahead of a late shuffle. | `preparations_that_too_few_survivors_hold_are_replaced` |
| Servers waited for reports of servers that had left the attempt. | They leave once the rest is no quorum. | `attempt_whose_quorum_has_left_is_retried_without_a_timeout` |
| A slow scan was abandoned whole, and a deferral of whole rows doubled the next fetch. | Servers scan in slices of a public order, and defer the rest. The gateway does not report that as a failure of whole rows. | `slow_scans_answer_some_fetches_in_every_round_and_every_client_in_turn` |
| Replies queued behind older ones until no client waited. | A backlog halves the answered part of that order. | Only the rule has a test, in `capacity.rs`. |

No leader chooses the limit, so none can starve the polls with it.

## Measurements

Simulated, with rounds of 10 s, one run each. The builds had switches for each change, and probes under overload, which were removed later.

| set-up | before | after |
|---|---|---|
| 6 of 20 servers stop, 36 mailboxes, 5 Mbit/s: rounds until the last client reads | 8.2 | 4.7 |
| The same with 4 Mbit/s | 8.3 | 4.7, and commits stay about two rounds late |
| No fault, 2 Mbit/s: rounds of 17 without an answered fetch | 5 | 0 |
| Scans that need 3 rounds: fetches answered per round, of 12 | 0 | 3 or 4, from the third round on |
| Replies beyond a declared rate of 1 Mbit/s: rounds of 14 with an answered fetch | 0 without the halving | 6 |

## What failed

- One byte for three read 0.7 rounds sooner, but the commits were still a round late eight rounds after the fault. With one for seven they had recovered after six.
- Pings to the peers that had been silent for the overdue timeout starved the polls of servers with slow processors.
- At first, every probe that awaited a keep-alive counted toward the half of the peers whose silence restarts all timeouts. Real processes then still lost four rounds.
- Probes that timed out on a busy link marked live servers, and failed `shuffle_that_takes_over_four_rounds_on_the_declared_uplinks_commits`.
- Delaying a late shuffle until the next deadline lowered the lag a little, and let no client read sooner, in the simulation or on real processes.
- Keeping to the declared rate under any backlog answered few further polls, and would stall networks that declare too little.

## What remains of H281

An overload turns probes off, so the survivors can wait four rounds for a lost leader. A probe that sends no ping, and awaits the next keep-alive on an idle link, removed that
in two real runs. It still marked live servers during a shuffle of 18 rounds, and was taken out again. Even with it, the commits stayed 0.1 to 0.5 rounds late, and the last
client read after 7.3 rounds in both runs, where the case allows 7. The simulated tests do not show either remainder.

## What remains of H280

With a fifth of the needed link rate, or with processors as slow, a shuffle has three cells per mailbox and takes about ten rounds, during which no fetch is answered.
`polls_are_answered_in_every_round_on_links_with_a_fifth_of_the_needed_rate` is expected to fail. A smaller shuffle was designed, and not built:

| design | obstacle |
|---|---|
| Shuffle a part of the clients | It shrinks the anonymity set. |
| Shuffle one cell per mailbox | The others become overdue, and their members then forward whole graded shares at each attempt. |
| Refuse a second pending submission | A commit during the clients' send times splits them into two groups that stay apart. |
| Accept only the first round after a late commit | It keeps all clients together, but needs the lateness on the ledger, and would also refuse cells after a short outage. |

The runs with 1,000 servers were not repeated.

**Cost.** While polls and replies both wait, a shuffle has 7/9 of the rate. A shuffle without a usable preparation causes a batch. A sliced scan reads its rows once per slice.
