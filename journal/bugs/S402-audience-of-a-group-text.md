# S401, S402, W417: a group's text reached later members, or was stranded

**Found** by models that tested release 0.4.0. A newcomer read texts that were queued before its addition, or that a restart, a restore or a
change of role had resent. Texts that were held after a departure, a removal or a dismissal left by themselves at the next invitation. Closing
a group stranded the owner's queued texts, and a member that had left was "safe to go offline" before the owner knew.

**Cause.** A text had no audience. Each submission used the newest key, and "held" was a state of the group instead of the text.

**Fix.** `groups/audience.rs` fixes the audience at the queueing, and selects only a key whose members are exactly the remaining ones. After an
addition that is the old key. Otherwise the text is held until `qpost release`, and a floor cell lets later texts pass. The owner's queued
additions are split at each text, and its closing waits for its texts. The reply "left" counts as undelivered.

| rejected | reason |
|---|---|
| Hold every queued text at each addition | Plain use would hold the texts of all writers. |
| Take the audience from the device's clock | A fast clock would add readers. The latest mailbox reply is a safe lower bound. |

**Tests.** The model fails without `LimitAudience` or `HoldAfterExclusion`. `text_from_before_a_departure_leaves_only_at_its_release_and_blocks_no_later_one`,
`new_member_reads_no_queued_text_and_is_told_only_of_one_that_follows_its_addition` and `closing_follows_the_queued_texts_of_the_owner` run whole clients.

**Cost.** An addition and a removal together hold the texts that are queued at that time. Stored groups have a new record, and each joined group's
is written once per round. A queued text of 0.4.0 is held if a member was added after its writer's latest cell.
