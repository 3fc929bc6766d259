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

## The lost leader

A model then traced the real case. Bursts on half-used links make pulls redundant, so most servers regarded the healthy mesh as overloaded, which turned probes off.
Three seconds at half the rate cause the same on virtual time.

| cause | fix | test |
|---|---|---|
| Without probes, the survivors waited 1 to 4 rounds for a lost leader. | Probes always run. The ping waits for the longest recent delay in the sockets, and its timeout grows by twice that. A busy live peer thus rarely gets one. | `mail_is_read_after_a_power_loss_of_30_percent_with_the_leader_on_links_that_have_had_queues`, `overloaded_server_finds_a_silent_peer_and_none_whose_answers_are_queued` |
| A shuffle that 14 survivors could not commit ran to its end. | Its leader ends it once the live servers are below the commit quorum. | `shuffle_that_too_few_survivors_can_commit_ends_before_its_results` |
| The entry into the polls waited behind two rounds of rows, and missed its quorum. | Rows have a priority of their own. | Not tested apart |
| Each small step of the polls waited for records of 64 KiB. | A record takes at most a two-hundredth of a round, or has 4 KiB. | Not tested apart |

| rounds until the last client reads | before | with the first two | with all four |
|---|---|---|---|
| The real case, whose limit is 7 | 7.3; 8.8 to 10.8 for an earlier tester | 6.8 and 7.0 | 4.8, 5.0, 5.8, 6.0 and 6.3 |
| The same on virtual time, with 18 texts | Over 8.6 | 5.9 | 4.7 |

The last three of those runs also had the fixes for full links. The commits were still 1.0 to 1.1 rounds late when the last client read, since the survivors need three quarters of
their links. Rows at the shuffle's priority, or one byte for three, read after 4.8 to 5.8 rounds, but left the commits 1.2 to 1.6 rounds late, so neither was kept.

**Cost.** On lossy links a retransmission counts as a delay, so a probe can take up to three such delays longer. Records of 4 KiB add about 1.5% of headers on the slowest links, by calculation.

## Full links

| cause | fix |
|---|---|
| A backlog raised the pacer's rate at once, which moved it into the link's queue, where no priority applies. | The rate rises gradually, and falls back to the declared one while the sockets show queues. |
| A round's replies stayed queued after their clients had stopped waiting. | A server queues a twentieth of a round at a time, in the public order, and defers what is left when the next polls are due. |
| [Outdated pulls](H660-outdated-pulls.md) doubled the traffic. | They start no detour. |

With 10 servers, 24 mailboxes and two fifths of the needed rate, 4 of 15 rounds had an answered fetch without the first two fixes, 10 with the first, and 14 or 15 with both. The test is
`polls_are_never_unanswered_twice_in_a_row_on_links_with_two_fifths_of_the_needed_rate`. **Cost.** A server that declares too little needs a few seconds to reach its rate.

A model traced these further causes, on virtual time or by reading.

| cause | fix | test that fails without it |
|---|---|---|
| One slow gateway held back all later replies. | On an idle link, a server stops waiting for the gateways with the longest queues. | `slow_gateways_on_an_idle_link_hold_back_no_reply_to_the_others` |
| A full link below a quarter of its declared rate then counted as idle, and queued all replies. | It does so for at most half of the members. | `full_link_queues_few_replies_also_if_it_seems_idle_by_its_declared_rate` |
| Servers that did not deal sent their shares at once. That started the gateway's timeouts of a second, while the other shares were queued for 4 to 8 s, and it dropped those. | It still tells the client, and completes the reply with later shares. | `shares_that_follow_the_timeouts_complete_a_deferred_reply` |
| Clients without a reply add a second gateway, which doubled the shares. An unchanged version of the mailboxes also went to every client in every round. Both took 100 of the 135 KB that replies had. | For 4 rounds after its link has deferred replies, a server answers only the first gateway, and repeats a version only for the fetches of all sums. | `mailboxes_take_no_more_of_a_full_link_than_of_an_idle_one` |
| An attempt that timed out after two rounds had also missed the entry into the next round's. | It ends at 0.75 of the round after the next, when its replies would be too late. | `polls_are_never_unanswered_twice_in_a_row_on_links_with_two_fifths_of_the_needed_rate`, on one build |

The first two tests have a modelled link, since the simulated sockets take 256 KB before they block. At two fifths of the needed rate, early versions of the third and fourth fix raised the answered fetches of 16 rounds
from 110 and 137 to 146 and 164, with seeds 1 and 2. One round of each run still had none.

**Cost.** On a full link, a client that has missed a version of its mailbox waits up to 4 rounds for it. A gateway keeps the
shares of a deferred reply for up to two more rounds.

Another model reviewed these fixes, and found no dependence on mail and no reuse of pads. The first version excused only t gateways, so t Byzantine ones and one slow one could hold back all later replies,
and make an idle link count as full. Its two other findings are in [H870](H870-second-gateway-on-a-full-link.md), after which servers answer second gateways again.

## H310 and H225

These runs look for their loops on virtual time, with 60 servers, 48 mailboxes and links of 4 Mbit/s. Each ran once, with the fixes above.

| fault during a shuffle | bytes per round, against 1.1 MB before | rounds from a deadline to its commit, at most | rounds until the last of 18 texts is read |
|---|---|---|---|
| A power loss of a fifth | 2.1 MB twice, and then 1.5 | 1.2 | 4.5 |
| A crash of 30% | 2.6 MB, and then 2.0 to 2.4 | 0.9 | 3.8 |

Neither shows a loop, so no test is expected to fail. `mail_is_read_after_a_power_loss_of_a_fifth_of_60_busy_servers` and `mail_is_read_after_a_crash_of_30_percent_of_60_busy_servers`
repeat the faults with slow processors. They lack the full dropbox, the newcomers and the backlog of the runs with 500 servers, so both bugs stay open until those are repeated.

A later model ran the lab's `mass-loss` on virtual time with 40 servers and 300 clients at saturated load, without stored rows or limits on links (seed 1, 8 CPU minutes). Every promise held, and
the slowest of 136 recipients read new mail after 5 rounds. With 20 servers and 36 saturated clients on links of 5 Mbit/s, or on slow processors, every round from the crash on answered all
scheduled polls. None shows a loop. With 500 servers, 8 of 2,269 recipients were late, so a run of this size would rarely have one even with the same cause.

## What remains of H280

With a fifth of the needed link rate, or with processors as slow, a shuffle has three cells per mailbox and takes about ten rounds, in most of which no fetch is answered.
`polls_are_answered_in_every_round_on_links_with_a_fifth_of_the_needed_rate` is expected to fail. A smaller shuffle was designed, and not built:

| design | obstacle |
|---|---|
| Shuffle a part of the clients | It shrinks the anonymity set. |
| Shuffle one cell per mailbox | The others become overdue, and their members then forward whole graded shares at each attempt. |
| Refuse a second pending submission | A commit during the clients' send times splits them into two groups that stay apart. |
| Accept only the first round after a late commit | It keeps all clients together, but needs the lateness on the ledger, and would also refuse cells after a short outage. |

Further changes were tried, and none answered every round at a fifth of the rate: the highest priority for the poll attempts or for the mailboxes, one byte for three, no repeated mailboxes, and a rate
down to 70% of the declared one. The steps of the polls still took seconds each, so an attempt outlasted a round. The lower rate also made slow shuffles time out.

A later model built switches for the following, on top of all fixes above. The table has the rounds from 10 to 20 with an answered fetch, of 11, with one or two seeds.

| change | rounds |
|---|---|
| None | 1 to 3 |
| Links without a limit, and only the pacer at the declared rate | 9 |
| One reply per round once the queue is not empty | 4 |
| The same, with replies or polls at the highest priority | 7 |
| The same, and a backlog never raises the pacer's rate | 10 |
| The same, and polls start at the deadline, with or without shorter waits for stragglers or one byte for three | 8 to 11 |

The steps of the polls wait in the links' own queues, for up to 6 s each. Two things fill those. The rate rises by a tenth every 80 ms, although a queue shows only after 0.5 s. The shares of one reply
also arrive at one gateway together, and take 3 s of a downlink that the dealings already fill. A fixed rate was not kept: a network that declares too little would stay overloaded for good. What is left to try is
a rate control for each peer, with the delay that the receiver measures sent back in its records.

A further attempt let the pacer remember a queue: for 4 rounds after one, a backlog does not raise the rate. The table has the rounds from 10 to 21 with an answered fetch, of 12, with seeds 1 and 2.

| change | rounds |
|---|---|
| None | 2, 3 |
| That memory | 5, 4 |
| The same, and one reply in the queue at a time | 7, 7 |
| The same, and polls at the highest priority | 8, 7 |
| The same, and no second gateway | 8, 9 |

None answers every round. The priority also delayed a commit in some runs, and nothing was measured on real links, so none was kept.

No rule can commit cells in every round of any overload. Each commit refreshes all mailboxes and shuffles a cell of every online one, and those bytes alone can exceed a round.

The runs with 1,000 servers were not repeated.

**Cost.** While polls and replies both wait, a shuffle has 7/9 of the rate. A shuffle without a usable preparation causes a batch. A sliced scan reads its rows once per slice.
