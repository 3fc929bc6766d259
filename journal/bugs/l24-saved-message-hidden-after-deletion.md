# L24: a deletion hid the saved successor of a failed message

**Found by** a model that tested release 0.2.0. No cell told the recipient to stop waiting for the deleted predecessor.

**Fix.** The tombstone of [L5](l5-erased-messages-and-order.md) does, at the cost of one cell.

**Tests.** `deleted_saved_message_does_not_wait_for_its_unsaved_predecessor`, and for a related lead
`successor_does_not_wait_for_an_expired_message_whose_resend_is_cancelled`.
