# L408, W410, W419: notices of loss, and the order after a new addition

**Found** by models that tested release 0.4.0.

| symptom | cause | fix |
|---|---|---|
| No notice after a restart, eight lists of announcers, or the loss of the owner | Each caller decided on the notice. | The group records each key and row that it gives up, and `update_group` gives the notice. A snapshot states the newest key that it omits. |
| From reading: the rest of a long text was `delivered` after its first parts had expired. | Only complete texts expired. | The writer starts it again. |
| A notice although everything was read | A snapshot brought an erased key back, whose lines had expired. | An erased key is not taken again. |
| A member that was added again showed texts out of order. | It dropped the predecessor like a newcomer. | It waits for the cells of its earlier membership ([W602](W602-gap-after-a-return.md)). |

**Tests.** The model fails without `ReportLoss`, `IgnoreErasedKey` or `AwaitEarlierMembership`. `restart_gives_the_notice_of_loss`,
`dropped_term_is_a_loss_only_with_unread_lines`, `member_is_told_of_a_lost_owner_but_not_of_a_blocked_one`.

**Cost.** Every restart and every revocation of an owner gives the notice, because no client can know that nothing was lost.
