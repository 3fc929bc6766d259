# A command failed although it took effect

**Found.** A model that compared the code with its libraries made the last `fdatasync` of a commit fail. `send` exited with 1,
and the text arrived. An interrupted `client profile` was stored, but not shown.

**Cause.** `redb` writes the header before its last sync, so a failed commit can be durable. `hyper` drops a handler whose
caller disconnects, and the profile's copy was updated after an `await`.

**Fix.** Each commit stores a random identifier. After an error the store reopens, which syncs the header, and looks it up. The
result is success, failure, or an error that calls the outcome unknown. The profile's copy is updated in the blocking call.
`send`, `cancel` and `client passphrase` state their effect if only printing fails.

**Tests.** `result_of_an_update_is_true_after_any_failed_sync`, `failure_after_queueing_states_that_the_message_is_queued`,
`abandoned_profile_change_is_shown`.

**Cost.** One more record in each commit.
