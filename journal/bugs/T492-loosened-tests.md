# T492: tests were loosened without an independent check

**Found** by a model that read the history of release 0.4.0. Another model, which wrote none of these changes, gives the verdicts. *Run* means that it ran the
earlier test on the present code. The other verdicts come from the diffs. A test with † is expected to fail.

## The earlier test was not wrong

| commit | change | result, and the restored test |
|---|---|---|
| 92d8446d | The recipient of a burst accepts its sender. | That hid L432. Its fix has removed the acceptance. The test never checked the order, which a reported gap can change. |
| 24f658c6 | A slow commit of 300 mailboxes has 25 rounds instead of 20. | Run: it met 20 rounds narrowly, and misses them since the changes for H281. The released test has [22](T492-slow-shuffle-and-lost-leader.md). `slow_shuffle_of_300_mailboxes_commits_within_20_rounds` † |
| 24f658c6 | Servers that declare too little have 122 mailboxes instead of 300. | Run: it passes. `servers_that_declare_too_little_exceed_it_and_deliver_sooner` has 300 again. |
| 24f658c6 | So has the reading between slow shuffles. | Run: the text was unread after 60 rounds. `mail_is_read_between_slow_shuffles_of_300_mailboxes` passes since the changes for H281. |
| 1e82cbc4 | 5,000 cells have 1,500 rounds instead of 1,200. | Run: it passes. `one_mailbox_reads_5000_cells_through_pages_at_the_full_rate_with_400_clients_online` has 1,200 again. |
| dc73d3d5 | A power loss that includes the leader may cost 1.3 s more than a crash, instead of 1 s. | The limit was never met, but invariant 6 allows no difference at all. Run: 2,670 against 1,567 ms. `power_loss_of_a_fifth_with_the_leader_delays_a_commit_by_at_most_a_second_more_than_their_crash` [passes now](T492-slow-shuffle-and-lost-leader.md). |
| a5f3caab | The healing gives a wiped and forgotten server a `bootstrap` setting. | A server must recover from the loss of any file but its key. Run: it stays stranded. `wiped_server_that_the_ledger_has_forgotten_joins_by_itself` passes since its [fix](T492-wiped-founder.md). |
| 55a96c13 | The checker adds cycles of strides, so 6 cells have 62 rounds instead of 14 with 5,000 clients. | Run in the reading model, without faults or canaries: six cells that share a column meet 14 rounds. `six_cells_of_one_column_are_read_within_14_rounds_with_5000_clients_online` |

The checker keeps the term of 55a96c13, which applies only after 4,096 rows, and which also cut the deadline of 100 cells from 3,128 rounds to 296. It derives the
term from the product's own strides, so wider strides would have moved the deadline unnoticed. `strides_give_six_cells_62_rounds_with_5000_clients` now fixes the figures.

The tests with † have no fix. They need fewer bytes in a slow shuffle, and a change of a server's stored identity.

## The change was right

| commit | change | reason |
|---|---|---|
| 304784ba | The model's user reveals a withheld message. | The profile has no timeouts, and the promise ends that wait only by a timeout or by the user. The other profiles test the timeout, and the mutation `ShowAfterTimeout` must fail. |
| 0926b763 | A cell that left before an answer does not count toward needless resends. | It counted as the first unanswered copy, which made the resend that the answer requested the second. Two mutations must still violate `NoNeedlessResend`. |
| df8a35ba | A backlog's cycle has 57 and 68 commits instead of 53 and 60. | The pure function is the same in both commits, 18 minutes apart, so the first bounds never held. No document promises them, and the rule allows up to 98. |
| 65e09e7b | The round of one completion differs. | Both sequences are exact, and have as many completions. A change of the client's send time has since given a third, so the round is an accident. The test requires an exact sequence. It failed again after the fixes of the polls on full links and of the partitions, whose traffic shares the limited links, and now has that of 0.4.0. The commit that moved it was not isolated. |
| babfa17c | The deadline counts later cells of senders that have fewer. | They go first by the rule against floods. The allowance is bounded by the late sender's own cells, and is zero for a single message, which a unit test shows. |
| 3572bd63 | The deadline counts the cells of groups. | They take polls like other cells. It had no test, and now has `cells_of_a_group_extend_the_deadline_only_while_they_can_take_polls`. |

With the partitions, the model of `qpost-mpc`'s round tests compared only their sum. It now compares every stored partition of every mailbox too.

## Changes to the message model since that release

| change | verdict, from the diff |
|---|---|
| `PromptRequest` accepts a cell that the client's earlier ratchet decrypts. | Right: that cell needs no new session. |
| A text that was held is exempt from the order. | Right: a released text follows later ones, as the promises state. |
| The parts of an incomplete second copy may have a deleted text. | A real exception to deletion, which `device.md` now states. |

**Cost.** The three new simulations take about 4 minutes of one busy core, and run in parallel with the other tests.
