# Messages that must disappear stayed

**Found.** Models that tested 0.4.0 found a new member's texts, a contact's texts after its notice was deleted, texts to a contact's
new device, the caption of a stalled file, and a result of `search`. Another found a reply that was queued before its writer had
fetched the change (S501).

**Cause.** Only a restored client adopted a stated setting. A deletion cancelled the notice. Settings belonged to one identifier. A
stalled file counted as arriving. `search` reported no showing. A message had only its writer's setting.

**Fix.** Every client adopts a shorter lifetime that its peer or its group's owner states. A deleted notice is still sent. A new
conversation inherits the setting of its name. A stalled file's caption starts its timer, which stops if the file resumes. `search`
reports what it has printed. A message that was written after a change gets the shorter lifetime at both ends. At the writer that
covers only messages without a receipt, because the peer chooses the time of its setting.

**Tests.** `client_adopts_only_a_shorter_lifetime_without_a_message`,
`contact_learns_of_a_lifetime_whose_notice_is_deleted_before_it_has_left`,
`lifetime_and_deletion_of_a_conversation_cover_both_devices_of_a_contact`,
`caption_of_a_stalled_file_disappears_unless_the_file_resumes`,
`text_that_is_written_after_a_change_disappears_although_its_writer_had_not_fetched_that`,
`timers_start_only_after_the_output_and_a_wait_outlasts_its_message`.

**Cost.** A text can get a timer after it was written. The caption of a revoked sender's file stays until the file counts as
stalled, after a retention period.
