# S822, S823, S825: a lifetime of release 0.4.0 was lost after a restore

**Found** by a model that tested the fix of [S629](S629-restored-owner-loses-lifetime.md) on processes.

| id | symptom | cause | fix and test |
|---|---|---|---|
| S822 | An upgraded member reported no lifetime if the backup had an earlier one. | The restored owner's snapshot was the first setting that it kept for its replies. | It first keeps its stored one. `upgraded_member_returns_its_setting_after_a_snapshot_with_an_earlier_one` |
| S823 | The owner kept a text that it had queued before it confirmed the reported lifetime. | The new setting dates from that confirmation. | It also applies to the unsaved texts. `reported_lifetime_applies_to_the_text_that_waits_for_its_confirmation` |
| S825 | Confirming a stale member's lifetime discarded a later one. | The user was asked before all members had replied. | It is asked only then, or at the timeout. `owner_from_a_backup_of_release_0_4_0_asks_its_user_about_a_setting_without_a_tag` |

**Cost.** If the user continues without a member, and confirms a reported lifetime, that replaces the member's.
