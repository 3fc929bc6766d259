# Review of the partitions, the bounded forwarding and two changes of the client

A model that wrote none of this code reviewed it against the invariants and the promises. It worked mainly by reading. A finding is *argued* unless it says otherwise.

## Findings

| change | finding | outcome |
|---|---|---|
| [Partitions](auxiliary-partitions.md) | An attempt that fails after the next deadline is followed by index 0 of a later round. That counted as a first attempt, and its narrow lanes made it reshare a partition, against invariant 7. | Fixed. Only the attempt that directly follows a commit reshares one. |
| | Additions left the shares of the total minus all partitions unchanged for ever. That secret has every omitted cell, so disks that are read at different times would combine. | Fixed. The eighth addition becomes a reshare. An overloaded network refreshes those shares only at the 64th commit, where 0.5.0 took 8. |
| | One Byzantine leader reset the missed turns, so a lost partition lasted a calculated 68 turns instead of 12. | Fixed |
| [Mailboxes only for admitted clients](admitted-mailboxes.md) | One server could withhold a join, and serve it to a sender. The message was then `delivered`, and in no mailbox. Its author had listed that as a limit, but `delivered` must hold against any t servers. | The change is reverted. |
| [Bounded forwarding](bounded-forwarding.md) | A holder requested graded pieces only with the batches of a round quorum. With 30% of 500 servers down, 17 that send none prevented every request. A saved submission with under 7 honest members was then lost. | Fixed, with a test |
| | A holder requested them only after a commit of the attempt's own round, but during a backlog commits end at earlier rounds. Those still count towards the release of the epoch. | Fixed, without a test |
| | Requests for graded pieces have no quota, and each takes a lock that the forwarding needs. | They have a quota per round. |
| [Timers on the boot clock](bugs/L1070-forward-step-erases-mail.md) | The pause of a virtual machine prolonged each timer that had started since the latest round. A test confirmed it. | [Fixed](bugs/S1100-pause-prolongs-timer.md), except before the first round of a boot |
| [W1073](bugs/W1072-resend-after-an-absence.md) | The checker was wrong. Replays with and without the recipient's restore confirmed that it causes the resend, as the protocol requires. | The checker excuses one resend for each such restore. |

The reviewer read each fix of the first seven rows, and ran none of their tests.

## What was checked without a finding

| subject | result |
|---|---|
| The sums of a partition | An addition and a reshare give the right sums with a kept, a reshared and a recovered total. |
| Syndromes of a reshare | The transposed total has an unverified value, but a verified degree. Honest dealers of the difference thus hold one sharing. |
| Stale or wiped disks | A file's name has the digest of the action, which covers the update and the transcript. |
| Replies | The pad's label has the lineage, the commit and the partition. A partition's reply changes neither a client's schedule nor its confirmations. |
| A rise of t | No cell is added under the lower t, and the second turn erases a partition that keeps it. |
| A restart | A reset of the mailboxes erases the partitions. A rollback empties the client's previous readings. |
| The upgrade from 0.5.0 | Earlier blocks keep their bytes and digests. A result is split before it is erased, and each part has the identifier that a stored snapshot implies. A first commit that cannot reshare its partition omits only its own cells. |
| Announced holders | They affect only which servers keep or deal the total. The commit still needs its own announcements. |
| Refusals before the relay | They precede every acknowledgement, so they lose no saved submission. A refutation rejects none. |
| Early resends | A cell that the new rule skips is resent once a confirmation reports it as stranded or overdue. The rule reads only rounds and epochs, and a resend replaces a dummy. |
| [Syndrome replies](syndrome-replies.md) | The residues, the bound on the syndromes and the extension to all repliers are right. The decoder assumes distinct points, which its caller must enforce against a gateway. |

## Changed tests

| tests | verdict |
|---|---|
| `qpost-mpc`: errors in the idle partitions, the rounds of partitions, and `verify_mailboxes` | As strict. Errors in both transpositions must now be corrected, where one only had to fail the attempt. Each round still verifies every mailbox. |
| The server's tests of partitions | As strict. The assertion on the replies' sets moved to another test, which expects all seven. |
| The collector's limit of six pending replies instead of four | It follows from the further kind of reply, and is still exact. |
| The client's backlog and its model | As strict. The restart of a partition replaces the merge, which no longer exists, and both orders of the replies are tested. The model never omits a commit, so its results hold only for a healthy network. |
| The ledger's count of missed turns | As strict, for the new rule. |
| `stalls.rs` and the lab's `resize` with mailboxes only for admitted clients | A higher capacity no longer added load, so they were weaker. The revert restored them. |
| `update_at`, `expire_messages`, `restore_after_minutes` and the model of timers | As strict. They moved the clock within one boot to mean elapsed time, and now model a reboot. No assertion changed, and the new variant has no tolerance. |
| The process tests' `QPOST_NO_PASSPHRASE`, and the restore of an encrypted backup | As strict. Separate tests cover the refusal. |
| The bounded forwarding | It only added tests. |
