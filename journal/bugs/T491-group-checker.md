# T491: the lab's checker excused lost and leaked texts of groups

**Found** by a model that read the checker. One of the exemptions had hidden a run in which two members had not read a text after 30 rounds.

**Cause.** Each exemption tested whether an event occurred anywhere in the run, and not whether it could explain the text.

| event | it excused | it now excuses |
|---|---|---|
| The writer's removal | All of its texts | Those that were undelivered then |
| A notice of loss | All texts of the group at that member | A text that has expired, or precedes a restart, a restore or the member's joining, if the notice follows that cause within 15 rounds of fetching |
| A gap | The texts before the next one | The same, if they have such a cause |
| The writer's restore | Every reader of its texts, and each of its undelivered texts | The texts that were undelivered then, and no reader |
| The owner's restore | Every reader and every loss in the group | The readers and losses that an undelivered change since the backup explains |
| The owner's departure | Every loss in the group | Texts whose key it had no time to send |

The lab now records a restored owner's `group confirm` as a change of the members, since that may add a removed one again.

Texts to groups had no deadline. They now have 60 rounds from the delivery, which is the maximum of the table in `docs/protocol/groups.md`, and a pass for
each cell of the reader's backlog that can share the column. A notice ends the wait like a read, so an expiry after the deadline excuses nothing.

**Tests.** `check/groups/tests.rs` plants a loss, a late read or a removed reader for each row. Nine of its ten tests failed with the old checker, which reported
nothing. The tenth is the earlier test, whose gap and notice without a cause no longer pass.

The workload of `tests/groups.rs` ran with seeds 0 to 23 and all faults. The new rules added no violation, but four seeds failed:

- In seeds 7, 12 and 19, a restored client held its unsaved messages, and the lab's user never released them. It now does.
- In seed 21, a member was never invited. The owner served newcomers last, and with a retention of a few rounds, each renewal of the key queued the
  other members again before that. It needed no fault. `every_member_is_invited_although_renewals_are_faster_than_the_snapshots` failed before the fix in 66d1cb12.

**What remains.** An owner that is restored from before its group's creation still excuses that group, because the lab then creates a second one of the same name.
A client that was added after the backup of a restored owner may stay a member, because the lab removes only the members that the owner shows. The deadline is ten
times the median, so it finds only stalls. The 15 rounds are a choice, taken from the deadline of announcements.

**Cost.** None for the product.
