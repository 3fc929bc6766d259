# Review of the attempts, the transport and the budget

A language model that wrote none of this code read the changes since 0.5.0 to attempts, the mesh and the polls. This is a model's review, and no audit.
Every finding was argued from the code. None was reproduced in a network, and the tests of the fixes are their authors'.

It assumed t Byzantine servers with the leader, false rates and capacities, and gateways and clients of their own. It also assumed crashes, and wiped or old disks.

## Findings

| id | scenario | effect | outcome |
|---|---|---|---|
| A1 | A leader defers the current round, and invents an old submission for each online client. In an outage, nothing bounded those. | **It shuffles one sender among accomplices.** | Fixed: only a submission that an honest server holds covers its client ([S1000](bugs/S1000-invented-submissions-cover-their-clients.md)). |
| A5 | After that fix, all submissions of an epoch are deferred. The empty report of a restarted server counts, and with t liars excuses them. | **The same** | Fixed |
| A2 | A commit that defers rounds looks like a healthy first attempt. | Wide lanes follow a failure. | Fixed |
| A4 | One dealer alters a sliced product, and behaves in the retry. | It fails each first attempt, and is never convicted. | Fixed: 8 rounds have no slices. |
| A6 | One dealer alters a sliced value, and behaves in the repeated layer. | It doubles those layers in every round. | Fixed likewise |
| B1 | A leader forges the victims' headers as long ones, which the budget defers. | Their polls fail with a valid proof, no second attempt and no repetition. | Fixed: a server defers only its own version of a fetch. |
| B2 | A leader stalls a plan of one fetch on busy links. | Every server announces as little, for three rounds. | Fixed |
| B3 | A leader names an unlimited budget. | Its round and the next are overloaded. | Fixed |
| B4 | A fetch expires at some servers. | Its client asks for twice the work. | Fixed |
| B5 | A server restarts from an undetected copy of its disk's last six rounds, and endorses the previous round again. | **With t Byzantine servers, two replies share their pads.** | **Open.** 0.5.0 skipped that round. The [threat model](../docs/threat-model.md#privacy) states it. |
| T1 | Another thread queues a control frame and a further one between two locks. | The second overtakes the first. | Fixed |
| T2 | A stream of other records follows a paced reply. | Later replies to that gateway wait without a bound. | Fixed |

## What was checked without a finding

| change | check |
|---|---|
| Ledger height in the manifest | The threshold and the stage must be the server's own. Submissions and participants are checked against its own state. |
| Commit quorum of an outage | Only votes use it, so stored blocks replay. |
| Last round | It rises with each commit, so no two sharings of a mailbox have one pad. Final submissions stay recorded. |
| Product lanes | No degree falls below t, and no stored lanes or holder quorums depend on them. |
| Partial correction | Each dealer checks its nonces of all uncorrected submissions. All enter one grid. |
| Slices | Each has its own quorum, syndromes and transcript entry. The masks keep their bound, a repetition has fresh seeds and another transcript, and no product skips its test. |
| Reserve preparations | A commit uses up all lower serial numbers, and each server checks the threshold. After two failures the spare holders cover every liar while 3t + 1 honest servers report. |
| Control frames and cancellations | They overtake only dealings, which are cancelled before an abort or a later attempt. Classes depend only on steps and lengths. |
| Restarted servers in the polls | A missing or damaged record excludes the previous round. A repeated mailbox reply has the same pad only for the same content. |
| Budget and deferrals | Capacities, plans and tags follow from public values, and from scans of uniformly random shares. t servers get no honest budget refused. |
| Row cache | A stored row changes only in a restart of the network, which replaces the cache. |

## Margins that shrank by design

- With 350 to 373 of 500 participants, a commit now needs only the holder quorum, without a margin for departures. A leader could already name 350.
- A preparation needs t/20 spare holders instead of t/4, so 6 of 500 servers can fail two attempts by claiming one, instead of 26.
- A coalition that withholds its capacities can lower the budget of its own attempts to an eighth of the fetches during an outage.

## Changed tests and models

| change | verdict |
|---|---|
| The simulation repeats a lost last segment sooner if another write follows. | It makes lossy runs faster, and is justified. The raw output of the [measurement](tail-loss.md#linux) has 128 ms with a later write and 327 without, and the model 125 and 300. Without a later write, nothing changed. |
| Three controls of the view test accept a request or its effect. | **Weaker**: nothing required `content_retries` to differ in a request, and any difference in `ready` passed. The test now also pins the field of the first differing request to any server, which must precede every difference of the views. That field was the same with three seeds, whose first visible differences were not. |
| The `resumption` check applies under churn, and from a loss of 20%. | Stricter. It only stops counting the kill of a server that was already down. |
| The linking test takes each cell's lanes from its epoch. | As strict, and its large coalition no longer fails with other lanes. |
| The commit quorum of 350 of 500 servers is 334 instead of 335. | It is the intended rule, and a new test checks its formula for all sizes. |
| Two tests of deferrals after the dealing were deleted with that design. | Their replacements are as strict. The minimum rose from a sixteenth of the fetches to an eighth. |
| The new test at half of the fitting link rate lost one assertion after it failed. | It asserts what was promised: an eighth in every pass, no resend, and recovery within 4 rounds. At that rate a fetch can go unanswered without a proof. |
| That test later checked its commits only after a restart of all servers on faster links. | **Weaker**, and undone. A run without the restart showed a commit in every round from 25 to 41. The test had looked before round 31 was committed. |
| The other new tests of the budget forbid only a repetition after a deferral, instead of any. That at five sixths of the rate no longer requires a deferral. | Weaker than their first form, and as strict as the rule. Two other tests now require deferrals. |
| A new test that every round's fetches get mailboxes on very slow links failed, and was dropped. | **Open.** Opening fetches apart from the attempts has no test, and the cause of that failure is unknown. |
| The test of slow completions accepts its second completion in any of three rounds. | Weaker only in that order, which was a race. Each round is still saved through one gateway, with the same total of messages. An exclusion of preparations from its workload was undone. |
| The test of a refused outage also hides its servers' previous attempt. | As strict. It needs that for a leader to omit them, and its assertions are unchanged. |
| A report ends with its preparations, so that corrupted ones still parse. | The test is unchanged. It revealed [H1001](bugs/H1001-malformed-reports-are-not-accused.md), which stays open. |
| The tests of slow receivers and of the slow shuffle are no longer expected to fail. | Stricter. The first passes with its seed, but [not with all](bugs/H800-slow-receivers-stop-commits.md#measured-again). |
| The checker excuses one resend of a message for each earlier restore of its recipient. | Looser by that designed resend. Its test still finds a second one, a later restore, and a restored sender. |
| The new test of the reserves failed at some sizes. | The product now requires more receivers. The test uses that count, and bounds it. |
| `FirstAttemptEraser` skips two rates instead of one. | As strict. It follows the message's layout. |
| All others | Only arguments and visibility changed. |

## A test that failed at the end of the review

`mail_is_read_after_a_power_loss_of_a_fifth_of_60_busy_servers` is unchanged since 0.5.0, and failed on e4ec20db: three of six texts were unread after 6 rounds, and all were read after 8.
Every scheduled fetch of those rounds was answered, and none was deferred. The second commit after the loss took over a round, without an abort. The cause was not found.
