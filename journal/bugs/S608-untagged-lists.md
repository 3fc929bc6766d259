# S608, W702: a member's untagged list removed others

**Found** by models that reviewed the fix of [L531](L531-restored-owner-undoes-a-removal.md). After an owner's restore from a backup of release 0.4.0 and its confirmation, a member with a changed client could
make it remove the others (S608). That owner told no member that its original had added of its removal (W702).

**Cause.** The lists of that release have no tag. The owner took their removals on trust, because ignoring them let a removed member read. It ignored their additions, so that no member could make it write to a stranger.

**Fix.** The owner cannot tell a forged list from a true one whose removed member has had no notice. It now applies neither by itself. It stops all writers, and shows its user who reports what. A further `group confirm` applies
the reports, so a user who confirms blindly keeps no removed member. Adding that member again first keeps it. A member's report of its own removal needs no confirmation.

A reviewing model found that the user could not reject a report, that a confirmation applied reports which it had never shown, and that a member could repeat the stop. Removing the reporter now drops its reports.
A confirmation first refuses and states its causes, and each member's report is decided once (`removal_of_its_sender_rejects_a_report_without_a_tag`, `confirmation_decides_only_stated_reports_and_their_sender_gets_no_further_one`).
A second review found that a member could withdraw and repeat its report, that a block kept it, and that a forged role made the owner write to a blocked client. Each member now has one such list and one such setting, a block drops them, and
their roles are ignored (`sender_cannot_withdraw_a_report_without_a_tag_to_repeat_it_and_its_block_drops_that`). The report of a member that leaves or is revoked stays, because it can be true.

**Tests.** `member_cannot_remove_another_after_a_restore_from_release_0_4_0` failed before. `owner_from_a_backup_of_release_0_4_0_accepts_a_list_without_a_tag_once_its_user_has_confirmed_that`
replaces the test of the automatic removal. `late_list_without_a_tag_stops_all_writers_until_the_user_has_added_its_removed_member_again`.

**Cost.** After such a restore, a deviating member can stop the group until the user decides or removes it. A late report gives each member the notice of loss.
