# T5: no checker saw the resend of a saved message

**Found by** a model that read the checkers. Since 8145c94 a message stays `saved` while an unconfirmed cell is resent.

**Fix.** The lab's checker, which gets the client's resend events, reports a resend between `saved` and `delivered` while the network is healthy
and the sender is online (`resend_of_a_saved_message_needs_a_fault`).

`SavedIsFinal` in `crates/qpost/tests/promises` sees only the outbox. Since 29e2100 every resend passes through `resending` again, but that
state can fall between two observations. The outbox now has `resend_count`, which the checker requires to be 0. A case of
`assert_doctored_records_fail` raises only that count.
