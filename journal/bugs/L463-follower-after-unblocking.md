# A follower skipped mail after an unblocking

**Found.** A model that tested 0.4.0 showed it on a full disk, and with a wrong clock after a restore.

**Cause.** A listing that could not be recorded was returned anyway. The unblocking raised the indices to an uncorrected time.

**Fix.** A block marks the unlisted messages in advance. If a record is still needed and fails, the list ends before the hidden
message. After a restore, the new indices wait for the first reading.

**Tests.** `follower_gets_a_hidden_message_although_its_listing_cannot_be_recorded`,
`unblocking_after_a_restore_takes_no_index_from_an_uncorrected_clock`.

**Cost.** On a full disk, a follower that lags behind another waits at a hidden message.
