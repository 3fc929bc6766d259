# H870: a server with a full link served no second gateway

**Found by** a model that reviewed the [fixes for full links](h281-work-after-a-failure.md#full-links). No release has it.

**Cause.** For 4 rounds after its link had deferred a reply, a server dropped the second copy of each fetch, whatever capacity it had by then. A Byzantine first
gateway could thus withhold the mailbox and the polls of a client that had added a second one.

**Fix.** That rule is gone, so servers keep the same second copies as in 0.4.0. They send mailboxes to both gateways at once, and poll replies to the second ones whenever no first copy waits, also while the next slice is scanned.
A second copy is thus deferred only if the link has no time left for it, like any other reply.

The table has the clients with an answered fetch in 14 rounds, of 168, with 10 servers, 24 mailboxes and seeds 1 to 3.

| second gateways | two fifths of the needed rate | a fifth |
|---|---|---|
| None on a full link | 141, 139, 152 | 46, 50, 34 |
| Each beside its first, as in 0.4.0 | 88, 126, 122 | 24, 21, 29 |
| **After all first ones** | 133, 153, 146 | 38, 42, 35 |

Late replies make every client add a second gateway, so the order of 0.4.0 loses about as many replies as a fifth of Byzantine gateways could withhold.

**Test.** `second_gateways_get_the_mailboxes_and_the_spare_capacity_of_a_full_link`. With the first version of the fix, both gateways answered 87 of 102 mailbox reads and 41 of 98 polls. Without the fix, those were 50 of 110 and 13 of 99.

**Cost.** That of the table. On a link that cannot carry all first copies, no second gateway gets a poll reply.

**Review.** Another model read the fix, and found no dependence on mail. In the first version, the second copies of one slice preceded the first ones of the next slice and the long scans,
and deferring only second copies marked the link as full. The second version held them back until the last slice, and lost them if that was abandoned. All three are corrected,
without tests of their own. The table is from the second version.

## A late reply of exactly a quorum

The same review suspected that such a reply suppresses that of a second attempt. It does, and it was not changed. Only the third case differs from 0.4.0.

- If all of its shares are right, so is the reply, and the second has the same cells.
- If one is wrong, its sender could have sent that share before the timeout. Release 0.4.0 then also decodes a bare quorum and drops the second reply, as the rows `ccccc` and `[cells; 2]` of the tests in `collector.rs` show.
- If that quorum is complete only with late honest shares, 0.4.0 told the client that the fetch was deferred, and could still send a second reply. With one wrong share it now gets an altered reply, and no second. That is a cost of using late shares, which answer many more fetches on full links.

Each case costs one pass, like any [altered reply](../../docs/protocol/reading.md#altered-replies), and nothing is read wrongly. This is by reading the code, and the reviewing model corrected the third case.
