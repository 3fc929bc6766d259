# L731: a restore revived a lifetime that had been turned off

**Found** by a model that ran random workloads on the programs. The restored client's next text was erased at both ends, although neither its backup nor its
contact had a lifetime.

**Cause.** It read an old cell again and adopted its setting. A contact extends a lifetime only by a message, and that of the later change was the original's own.

**Fix.** A restore records the backup's settings. A later setting from before the restore is adopted if it is no longer than the backup's. If it is longer, the
backup's applies again.

**Rejected.** Adopting every such setting lets a contact end the backup's lifetime without a message. It failed
`restored_client_recovers_a_shorter_lifetime_from_its_contact_and_marks_it`.

A model that tested this fix saw an old text revive the lifetime if it was shown after the later setting had been fetched. The rule now follows each adoption.

**Tests.** `restored_client_drops_a_lifetime_that_has_ended_before_its_restore`,
`old_text_that_is_shown_after_a_later_setting_revives_no_lifetime_of_a_restored_client`.

**Cost.** A setter whose clock was fast can date its change after the restore, and it is then not adopted.
