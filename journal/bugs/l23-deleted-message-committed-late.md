# L23: a deleted, saved message was discarded if its cell was committed late

**Found by** a model that tested release 0.2.0. It is [L5](l5-erased-messages-and-order.md) across two commits, and has the same
cause, fix and cost.

**Test.** `deleted_saved_message_is_read_first_although_it_is_committed_last`.
