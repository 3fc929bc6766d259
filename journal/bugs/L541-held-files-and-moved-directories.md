# A hold lost a disappearing file, and a moved directory hid its hold

**Found.** A model that tested the fix of S453 lost a released file whose caption had disappeared during the hold. A deletion
reported a held file as stopped although the original had sent all of it (W548). After a move, `qpost outbox` listed a text as queued that
the next run held (W543).

**Cause.** The sender's list of files omitted held ones, so the recipient took them for cancelled. The report trusted the backup's
progress. Only an update detected a copy.

**Fix.** The list includes held files, and their removal sends an abort. Such a removal reports `may_arrive`. Opening a store detects
a copy.

**Tests.** `caption_of_a_held_file_does_not_disappear`, `removal_of_a_held_file_reports_that_it_may_arrive_and_tells_the_recipient`,
`moved_store_reports_its_held_message_before_any_update`.

**Cost.** The recipient sees a held file as arriving until it counts as stalled, after a retention period. Its caption can then
disappear, and a later release ends as `expired`.
